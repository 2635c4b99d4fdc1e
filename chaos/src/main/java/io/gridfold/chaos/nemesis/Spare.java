package io.gridfold.chaos.nemesis;

import static io.gridfold.chaos.nemesis.LocalCluster.HOST;

import io.gridfold.chaos.history.History;
import io.gridfold.chaos.load.Api;
import io.gridfold.chaos.load.Pause;
import io.gridfold.chaos.load.Target;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of one node, apart from the one under test. Closing it deletes its folder, and fails if
 * the node has ended unasked.
 */
final class Spare implements Closeable {
  static final String NAME = "spare";

  final Target target;
  private final Path dir;
  private final int port;
  private final NodeProcess node;

  /** It takes two ports from {@code port} on, and uses TLS if it is given its {@code security}. */
  Spare(Path launcher, Path dir, int port, String memory, @Nullable Path security, History history)
      throws IOException {
    this.dir = Files.createDirectory(dir);
    this.port = port;
    target = new Target(NAME, (security == null ? "http" : "https") + "://" + HOST + ":" + port);
    var command =
        new ArrayList<>(
            List.of(
                launcher.toString(),
                "node",
                "--name=" + NAME,
                "--dir=" + dir,
                "--port=" + port,
                "--peer-port=" + (port + 1),
                "--founders=" + NAME + "=" + HOST + ":" + (port + 1),
                "--memory=" + memory));
    if (security != null) {
      command.add("--security=" + security);
    }
    node = new NodeProcess(0, target, new Folder(dir, dir), command, log(), history);
    Runtime.getRuntime().addShutdownHook(new Thread(node::kill));
  }

  /** Starts it, founds it, and waits until it is ready. */
  void start(Api api) throws IOException {
    checkPort();
    node.start();
    await(() -> api.bootstrap(target));
    await(() -> api.isReady(target));
  }

  private void await(BooleanSupplier step) throws IOException {
    if (!Pause.until(Stage.HEAL_LIMIT, () -> node.died() || step.getAsBoolean())) {
      throw new IOException("the spare node did not start; see " + log());
    }
    requireNoExit();
  }

  private void requireNoExit() throws IOException {
    if (node.exit().orElse(null) instanceof String exit) {
      throw new IOException(exit);
    }
  }

  private Path log() {
    return dir.resolveSibling("spare.log");
  }

  /** Another cluster on the port would be taken for this one, and be written to. */
  private void checkPort() throws IOException {
    try {
      new ServerSocket(port, 1, InetAddress.ofLiteral(HOST)).close();
    } catch (BindException e) {
      throw new IOException("port " + port + " is in use or not allowed. Give --port", e);
    }
  }

  @Override
  public void close() throws IOException {
    node.kill();
    Shell.run("rm", "-r", dir);
    requireNoExit();
  }
}
