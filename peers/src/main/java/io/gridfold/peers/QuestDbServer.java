package io.gridfold.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.bench.cluster.Monitor;
import io.gridfold.bench.cluster.Processes;
import io.gridfold.bench.load.Clock;
import io.questdb.ServerMain;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** QuestDB as a process on loopback, without telemetry, in a temporary folder. */
final class QuestDbServer implements Monitor, AutoCloseable {
  private static final String LOG_ERRORS_ONLY =
      "writers=stdout\nw.stdout.class=io.questdb.log.LogConsoleWriter\nw.stdout.level=ERROR\n";

  private final int httpPort;
  private final int sqlPort;
  private final Path dir;
  private final Process process;

  /** Keeps it on {@code cores}, if they are given, with a worker of each kind for each core. */
  QuestDbServer(int httpPort, int sqlPort, @Nullable String cores, List<String> settings)
      throws IOException, URISyntaxException {
    this.httpPort = httpPort;
    this.sqlPort = sqlPort;
    dir = Files.createTempDirectory("gridfold-questdb");
    List<String> pin = cores == null ? List.of() : List.of("taskset", "--cpu-list", cores);
    Path conf = Files.createDirectory(dir.resolve("conf"));
    Files.writeString(conf.resolve("server.conf"), config(pin) + String.join("\n", settings));
    Files.writeString(conf.resolve("log.conf"), LOG_ERRORS_ONLY);
    Path jar =
        Path.of(ServerMain.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    var command = new ArrayList<>(pin);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx8g", "-XX:+UseParallelGC", "-Djava.io.tmpdir=" + dir));
    command.add("--enable-native-access=io.questdb");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.addAll(
        List.of("-p", "" + jar, "-m", "io.questdb/io.questdb.ServerMain", "-d", "" + dir));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    process = builder.redirectOutput(dir.resolve("server.log").toFile()).start();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  private String config(List<String> pin) throws IOException {
    var countCores = new ArrayList<>(pin);
    countCores.add("nproc");
    try (InputStream template = QuestDbServer.class.getResourceAsStream("server.conf")) {
      String cores = new ProcessBuilder(countCores).start().inputReader().readAllAsString();
      return new String(Objects.requireNonNull(template).readAllBytes(), UTF_8)
          .replace("@HTTP_PORT@", "" + httpPort)
          .replace("@SQL_PORT@", "" + sqlPort)
          .replace("@CORES@", cores.strip());
    }
  }

  URI writeUrl() {
    return URI.create("http://127.0.0.1:" + httpPort + "/write?precision=ms");
  }

  /** Waits for the server to start, and signs in as its default user. */
  Connection connect() throws IOException, InterruptedException {
    String url =
        "jdbc:postgresql://127.0.0.1:" + sqlPort + "/qdb?sslmode=disable&prepareThreshold=0";
    long startNanos = Clock.nanos();
    while (true) {
      try {
        return DriverManager.getConnection(url, "admin", "quest");
      } catch (SQLException e) {
        if (process.waitFor(200, TimeUnit.MILLISECONDS) || Clock.secondsSince(startNanos) > 120) {
          throw new IOException(
              "QuestDB is not up: " + Files.readString(dir.resolve("server.log")), e);
        }
      }
    }
  }

  @Override
  public Supplier<Map<String, Double>> start() {
    long startNanos = Clock.nanos();
    double before = Processes.cpuSeconds(process.toHandle());
    return () -> {
      double cpuSeconds = Processes.cpuSeconds(process.toHandle()) - before;
      return Map.of("cores", cpuSeconds / Clock.secondsSince(startNanos));
    };
  }

  @Override
  public synchronized void close() {
    process.destroyForcibly().onExit().join();
    try {
      if (Files.exists(dir)) {
        Processes.deleteTree(dir);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
