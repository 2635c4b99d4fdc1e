package io.gridfold.cli.node;

import io.gridfold.cli.node.MadeUpRequests.Request;
import io.gridfold.runtime.SecurityFolder;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import picocli.CommandLine;

/**
 * The run that the JVM watches to make a start cache. Three nodes in one process found a cluster on
 * loopback, with TLS and tokens of their own, and take a fixed number of made-up requests. The
 * launcher runs it in a folder that holds only their secrets, and deletes that afterwards.
 */
public final class Training {
  private static final String HOST = "127.0.0.1";
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final Path SECRETS = Path.of("secrets");

  private static final int CLIENTS = 6;
  private static final int WRITES = 600;
  private static final int READS_A_WRITE = 10;

  /** It runs at the lowest priority, so on a busy machine its nodes may long refuse. */
  private static final Duration PATIENCE = Duration.ofMinutes(20);

  private static final Duration PAUSE = Duration.ofMillis(50);

  /** So small that a few seconds split, seal, compact and trim. */
  private static final String THRESHOLDS =
      "--set=checkpoint=1s --set=retile=1s --set=snapshot-every=200 --set=slab-rows=32768"
          + " --set=log-file-bytes=1m --set=tile-rows-per-second=20000 --set=reserve-bytes=1m";

  private final long startNanos = System.nanoTime();
  private final AtomicInteger writes = new AtomicInteger();
  private final List<Integer> ports = freePorts(2 * NODES.size());
  private final String token = Files.readString(SECRETS.resolve("admin.token")).strip();
  private final SSLSocketFactory tls;

  private Training() throws IOException {
    var context =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(SECRETS.resolve(SecurityFolder.AUTHORITY).toFile());
    tls = ((JdkSslContext) context.build()).context().getSocketFactory();
  }

  /** It halts, since the nodes' threads go on, and their shutdown hooks would report success. */
  public static void main(String[] arguments) {
    int status = 1;
    try {
      new Training().run();
      status = 0;
    } catch (IOException | InterruptedException | ExecutionException e) {
      System.err.println("The training failed: " + e);
    } finally {
      Runtime.getRuntime().halt(status);
    }
  }

  private static List<Integer> freePorts(int count) throws IOException {
    if (count == 0) {
      return new ArrayList<>();
    }
    try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
      List<Integer> ports = freePorts(count - 1);
      ports.add(socket.getLocalPort());
      return ports;
    }
  }

  private void run() throws IOException, InterruptedException, ExecutionException {
    IntStream.range(0, NODES.size()).forEach(this::start);
    insist(0, new Request("/v1/bootstrap?replace=any", "application/json", ""));
    for (int node = 0; node < NODES.size(); node++) {
      insist(node, Request.get("/readyz"));
    }
    var clients = IntStream.range(0, CLIENTS).mapToObj(this::client).toList();
    for (Future<?> client : Executors.newCachedThreadPool().invokeAll(clients)) {
      client.get();
    }
  }

  private void start(int node) {
    var founders = new StringJoiner(",");
    for (int i = 0; i < NODES.size(); i++) {
      founders.add(NODES.get(i) + "=" + HOST + ":" + peerPort(i));
    }
    String line =
        "--name=%1$s --dir=%1$s --security=%2$s/nodes/%1$s --port=%3$s --peer-port=%4$s --founders=%5$s %6$s"
            .formatted(
                NODES.get(node), SECRETS, ports.get(node), peerPort(node), founders, THRESHOLDS);
    var command = new CommandLine(new NodeCommand());
    Thread.ofPlatform()
        .start(() -> Runtime.getRuntime().halt(command.execute(line.split(" ", -1))));
  }

  private int peerPort(int node) {
    return ports.get(NODES.size() + node);
  }

  private Callable<Integer> client(int number) {
    var requests = new MadeUpRequests(number, () -> Math.min(1, (double) writes.get() / WRITES));
    return () -> {
      while (writes.getAndIncrement() < WRITES) {
        insist(number % NODES.size(), requests.write());
        for (int read = 0; read < READS_A_WRITE; read++) {
          insist(number % NODES.size(), requests.read());
        }
      }
      return number;
    };
  }

  /** Repeats a request until it gets a final answer. */
  private void insist(int node, Request request) throws IOException, InterruptedException {
    while (!send(node, request)) {
      if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
        throw new IOException(request.path() + " gets no answer");
      }
      Thread.sleep(PAUSE);
    }
  }

  private boolean send(int node, Request request) {
    try {
      URI url = URI.create("https://" + HOST + ":" + ports.get(node) + request.path());
      var call = (HttpsURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
      call.setSSLSocketFactory(tls);
      call.setReadTimeout((int) PATIENCE.toMillis());
      call.setRequestProperty("Authorization", "Bearer " + token);
      int status = request.sendOn(call);
      return status != 429 && status != 503;
    } catch (IOException _) {
      return false;
    }
  }
}
