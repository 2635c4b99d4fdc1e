package io.gridfold.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.gridfold.runtime.FolderLock;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Node processes on loopback. One thread starts them; they are stopped when this is closed or the
 * JVM gets a signal, and are never restarted.
 */
final class LocalCluster implements AutoCloseable {
  private static final int STOP_SECONDS = 10;
  private static final int NOTICE_SECONDS = 15;

  /** An element of {@code nodes.json}. */
  private record Entry(int id, String url, long pid, String dir, List<String> command) {}

  private final FolderLock lock;
  private final Layout layout;
  private final Path listing;
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private volatile boolean stopping;

  LocalCluster(LocalOptions options, int nodes) throws IOException {
    if (nodes < 1 || options.port < 1 || options.port + 2L * nodes > 65_536) {
      throw new IllegalArgumentException(
          "--nodes must be 1 or more, and each takes two ports from --port on, up to 65535");
    }
    Path dir = (options.dir == null ? Path.of("gridfold-data") : options.dir).toAbsolutePath();
    lock = new FolderLock(dir);
    listing = dir.resolve("nodes.json");
    Files.deleteIfExists(listing);
    layout = Layout.open(options, dir.normalize(), nodes);
  }

  /** Starts the nodes, waits until all serve, and lists them in {@code nodes.json}. */
  void start() throws IOException, InterruptedException {
    int nodes = layout.nodes();
    checkPorts();
    Runtime.getRuntime().addShutdownHook(new Thread(this::stop, "shutdown"));
    if (nodes == 1) {
      System.out.println("This cluster keeps a single copy of the data. Use it for development.");
    }
    // Starting more JVMs at once than there are cores would starve those that are up.
    int atOnce = Math.max(3, Runtime.getRuntime().availableProcessors() / 2);
    for (int node = 0; node < nodes; node++) {
      if (node >= atOnce) {
        await(node - atOnce, "GET", "/healthz");
      }
      launch(node);
    }
    if (!layout.identity().isFounded()) {
      // A refusal means that an earlier run founded the cluster, and ended before recording that.
      await(0, "POST", "/v1/bootstrap?replace=any");
      layout.recordFounding();
    }
    for (int node = 0; node < nodes; node++) {
      await(node, "GET", "/readyz");
    }
    Path draft = listing.resolveSibling("nodes.json.new");
    var entries = IntStream.range(0, nodes).mapToObj(this::entry).toList();
    JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValue(draft, entries);
    Files.move(draft, listing, ATOMIC_MOVE);
    System.out.printf(
        "Serving on %s%s, with data and logs in %s%n",
        layout.url(0), nodes == 1 ? "" : " to " + layout.url(nodes - 1), layout.dir());
    IntStream.range(0, nodes).forEach(this::reportExit);
  }

  List<String> urls() {
    return IntStream.range(0, layout.nodes()).mapToObj(layout::url).toList();
  }

  /** Another program on one of the ports could otherwise be taken for a node that serves. */
  private void checkPorts() throws IOException {
    for (int i = 0; i < 2 * layout.nodes(); i++) {
      int port = layout.options().port + i;
      try {
        new ServerSocket(port, 1, InetAddress.ofLiteral(Layout.HOST)).close();
      } catch (IOException e) {
        throw new IOException(
            "cannot use port " + port + ": " + e.getMessage() + ". Give --port", e);
      }
    }
  }

  private synchronized void launch(int node) throws IOException {
    if (!stopping) {
      var builder = new ProcessBuilder(layout.command(node)).redirectErrorStream(true);
      builder.environment().put("GRIDFOLD_NO_BUILD", "1");
      processes.add(builder.redirectOutput(Redirect.appendTo(layout.log(node).toFile())).start());
    }
  }

  /** Repeats a request until the node gives a final answer. */
  private void await(int node, String method, String path)
      throws IOException, InterruptedException {
    long since = System.nanoTime();
    while (obstacle(method, layout.url(node) + path) instanceof String why) {
      for (int other = 0; other < processes.size(); other++) {
        if (!processes.get(other).isAlive() && !stopping) {
          var lines = new String(Files.readAllBytes(layout.log(other)), UTF_8).lines().toList();
          throw new IOException(
              "%s ended before it served, with status %d. %s ends with:%n%s"
                  .formatted(
                      Layout.name(other),
                      processes.get(other).exitValue(),
                      layout.log(other),
                      String.join(
                          "\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()))));
        }
      }
      if (System.nanoTime() - since > SECONDS.toNanos(NOTICE_SECONDS)) {
        since = System.nanoTime();
        System.out.printf(
            "Still waiting for %s: %s. See %s%n", Layout.name(node), why, layout.log(node));
      }
      Thread.sleep(50);
    }
  }

  /** Why the node gives no final answer yet, or null if it does. */
  private static @Nullable String obstacle(String method, String url) {
    try {
      var request = (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
      request.setRequestMethod(method);
      request.setReadTimeout(6_000);
      try {
        return request.getResponseCode() == HttpURLConnection.HTTP_UNAVAILABLE
            ? JsonMapper.shared().readTree(request.getErrorStream()).at("/error/message").asString()
            : null;
      } finally {
        request.disconnect();
      }
    } catch (IOException | JacksonException notYet) {
      return "it does not answer";
    }
  }

  private Entry entry(int node) {
    String dir = layout.folder(node).toString();
    return new Entry(node, layout.url(node), processes.get(node).pid(), dir, layout.command(node));
  }

  private void reportExit(int node) {
    var _ =
        processes
            .get(node)
            .onExit()
            .thenAccept(ended -> {
              if (!stopping && ended.exitValue() != 0) {
                System.out.printf(
                    "%s ended with status %d. See %s. Its command in %s starts it again.%n",
                    Layout.name(node), ended.exitValue(), layout.log(node), listing);
              }
            });
  }

  synchronized void stop() {
    stopping = true;
    processes.forEach(Process::destroy);
    long deadline = System.nanoTime() + SECONDS.toNanos(STOP_SECONDS);
    try {
      Files.deleteIfExists(listing);
      for (Process process : processes) {
        if (!process.waitFor(deadline - System.nanoTime(), NANOSECONDS)) {
          process.destroyForcibly().waitFor();
        }
      }
    } catch (IOException | InterruptedException e) {
      processes.forEach(Process::destroyForcibly);
    }
  }

  @Override
  public void close() throws IOException {
    stop();
    lock.close();
  }
}
