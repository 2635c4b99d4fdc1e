package io.gridfold.bench.cluster;

import io.gridfold.bench.http.Json;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A cluster started with {@code gridfold local}, whose nodes can be killed, paused and emptied. It
 * ends when it is closed or when this JVM exits.
 */
public final class LocalCluster implements AutoCloseable {
  private static final int LOOK_MILLIS = 250;

  private final Path dir;
  private final boolean temporary;
  private final @Nullable ShrinkingDisk lastDisk;
  private final Process launcher;
  private final NodeProcesses processes;
  private List<JsonNode> nodes = List.of();
  private volatile boolean keepsLogs;
  private volatile boolean closed;

  /**
   * Starts the launcher. Without a folder it makes one, and deletes it at the end, all but the logs
   * of a failed run.
   *
   * @param build whether the launcher may build its checkout first
   * @param onOwnDisk the last node's number, if it is to have a disk that can be filled
   */
  public LocalCluster(
      Path launcherPath,
      boolean build,
      @Nullable Path folder,
      List<String> options,
      OptionalInt onOwnDisk)
      throws IOException, InterruptedException {
    temporary = folder == null;
    dir = folder == null ? Files.createTempDirectory("gridfold-bench") : folder;
    // A cluster that was stopped leaves no nodes.json, and a drill would empty its nodes' folders.
    if (Files.exists(dir.resolve("cluster.json"))) {
      throw new IOException(dir + " holds a cluster already; a benchmark needs a new folder");
    }
    Files.createDirectories(dir);
    lastDisk =
        onOwnDisk.isPresent()
            ? ShrinkingDisk.mount(dir.resolve("node-" + onOwnDisk.getAsInt()))
            : null;
    var command = new ArrayList<>(List.of(launcherPath.toString(), "local", "--dir", "" + dir));
    command.addAll(options);
    launcher = spawn(command, build, log());
    processes = new NodeProcesses(dir, launcher, log());
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Waits until every node serves, and gives their URLs. */
  public List<URI> awaitNodes() throws IOException, InterruptedException {
    Path list = dir.resolve("nodes.json");
    while (!Files.exists(list) || !Files.readString(list).strip().endsWith("]")) {
      if (launcher.waitFor(100, TimeUnit.MILLISECONDS)) {
        keepsLogs = true;
        throw new IOException("the cluster did not start:\n" + Files.readString(log()));
      }
    }
    nodes = Json.MAPPER.readTree(list).valueStream().toList();
    for (int i = 0; i < nodes.size(); i++) {
      Optional<ProcessHandle> process = ProcessHandle.of(nodes.get(i).required("pid").longValue());
      if (process.isEmpty()) {
        keepsLogs = true;
        throw new IOException(
            "node-%d ended unasked as it began to serve; see %s".formatted(i, processes.log(i)));
      }
      processes.started(i, process.get());
    }
    return nodes.stream().map(node -> URI.create(node.required("url").stringValue())).toList();
  }

  /**
   * Runs a job on this thread, and interrupts it if a node ends unasked, since a load may wait for
   * that node for ever. It then fails with the node's status, which it also adds to {@link #log}.
   */
  public <T> T watch(Callable<T> job) throws Exception {
    Thread worker = Thread.currentThread();
    var watcher = Executors.newSingleThreadScheduledExecutor();
    Runnable look =
        () -> {
          if (!closed && !processes.endedUnasked().isEmpty()) {
            worker.interrupt();
          }
        };
    var _ = watcher.scheduleWithFixedDelay(look, 0, LOOK_MILLIS, TimeUnit.MILLISECONDS);
    T result;
    try (watcher) {
      result = job.call();
    } catch (Exception e) {
      requireNoExit();
      throw e;
    }
    requireNoExit();
    return result;
  }

  private void requireNoExit() throws IOException, InterruptedException {
    List<Integer> ended = processes.endedUnasked();
    if (ended.isEmpty() || closed) {
      return;
    }
    keepsLogs = true;
    var _ = Thread.interrupted();
    var text = new StringBuilder();
    for (int node : ended) {
      text.append(processes.describe(node));
    }
    Files.writeString(log(), text, StandardOpenOption.APPEND);
    throw new IOException(text.toString().strip());
  }

  /** Has the logs outlast a temporary folder, and says where they are. */
  public Path keepLogs() {
    keepsLogs = true;
    return dir;
  }

  public void kill(int node) {
    end(processes.release(node));
  }

  /** Sends SIGTERM, and waits for the node to end. */
  public void stop(int node) {
    ProcessHandle process = processes.release(node);
    process.destroy();
    process.onExit().join();
  }

  public void pause(int node) throws IOException, InterruptedException {
    Processes.signal("STOP", processes.get(node));
  }

  public void resume(int node) throws IOException, InterruptedException {
    Processes.signal("CONT", processes.get(node));
  }

  public void empty(int node) throws IOException {
    Path folder = Path.of(nodes.get(node).required("dir").stringValue());
    try (Stream<Path> entries = Files.list(folder)) {
      for (Path entry : entries.toList()) {
        Processes.deleteTree(entry);
      }
    }
  }

  public void restart(int node) throws IOException {
    var command = nodes.get(node).required("command").valueStream().map(JsonNode::stringValue);
    processes.restarted(node, spawn(command.toList(), false, processes.log(node)));
  }

  /** Has the kernel forget the files of the nodes, which must all be down. It needs no root. */
  public void dropPageCache() throws IOException, InterruptedException {
    Processes.run(
        "find",
        dir.toString(),
        "-type",
        "f",
        "-size",
        "+0",
        "-exec",
        "dd",
        "of={}",
        "oflag=nocache",
        "conv=notrunc,nocreat,fdatasync",
        "count=0",
        "status=none",
        ";");
  }

  public ShrinkingDisk lastDisk() {
    return Objects.requireNonNull(lastDisk);
  }

  /** The bytes in all of the cluster's files. */
  public long folderBytes() {
    return bytes(dir.toFile());
  }

  /** Unlike a walk by {@link Files}, this passes over files that are deleted meanwhile. */
  private static long bytes(File file) {
    File[] entries = file.listFiles();
    return entries == null
        ? file.length()
        : Stream.of(entries).mapToLong(LocalCluster::bytes).sum();
  }

  public int size() {
    return nodes.size();
  }

  public boolean alive(int node) {
    return !processes.endedUnasked().contains(node);
  }

  public Path log() {
    return dir.resolve("cluster.log");
  }

  private static Process spawn(List<String> command, boolean build, Path log) throws IOException {
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    if (!build) {
      builder.environment().put("GRIDFOLD_NO_BUILD", "1");
    }
    return builder.redirectOutput(Redirect.appendTo(log.toFile())).start();
  }

  private static void end(ProcessHandle process) {
    process.destroyForcibly();
    process.onExit().join();
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    Stream.concat(launcher.descendants(), processes.all().stream())
        .toList()
        .forEach(LocalCluster::end);
    end(launcher.toHandle());
    try {
      if (lastDisk != null) {
        lastDisk.unmount();
      }
      if (temporary) {
        deleteFolder();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void deleteFolder() throws IOException {
    if (!keepsLogs) {
      Processes.deleteTree(dir);
      return;
    }
    try (Stream<Path> entries = Files.list(dir)) {
      for (Path entry : entries.filter(path -> !path.toString().endsWith(".log")).toList()) {
        Processes.deleteTree(entry);
      }
    }
  }
}
