package io.gridfold.cli.node;

import io.gridfold.env.Meters;
import io.gridfold.env.NodeId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine;

/**
 * The run that the JVM watches to make a start cache: a node's start with TLS, and a {@link
 * WarmUp}. The launcher runs it in a folder that holds only that node's secrets, and deletes that
 * afterwards.
 */
public final class Training {
  private static final NodeId NODE = new NodeId("a");
  private static final Path SECRETS = Path.of("secrets/nodes/a");

  /** It runs at the lowest priority, so on a busy machine it may take long. */
  private static final Duration PATIENCE = Duration.ofMinutes(20);

  private Training() {}

  /** It halts, since the node's threads go on, and its shutdown hook would report success. */
  public static void main(String[] arguments) {
    int status = 1;
    try (var seed = new ServerSocket(0, 1, InetAddress.ofLiteral(StandIn.HOST));
        var ports = new HeldPorts()) {
      startNode(seed, ports);
      var security = new Secrets(SECRETS, NODE, Meters.NONE).forStandIn();
      status = WarmUp.run(Path.of(""), security, PATIENCE) ? 0 : 1;
    } catch (IOException | InterruptedException e) {
      System.err.println("The training failed: " + e);
    } finally {
      Runtime.getRuntime().halt(status);
    }
  }

  /** Its seed never answers. A lone node would need a voucher. */
  private static void startNode(ServerSocket seed, HeldPorts ports) throws IOException {
    String line =
        "--name=a --dir=a --security=%s --port=%s --peer-port=%s --seed=%s:%s --warm-up=off"
            .formatted(SECRETS, ports.take(), ports.take(), StandIn.HOST, seed.getLocalPort());
    var command = new CommandLine(new NodeCommand());
    Thread.ofPlatform()
        .start(() -> Runtime.getRuntime().halt(command.execute(line.split(" ", -1))));
  }
}
