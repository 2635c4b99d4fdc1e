package io.gridfold.bench.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The nodes that should be running, and how any of them has ended. Any thread may use it. */
final class NodeProcesses {
  private static final int LOG_LINES = 10;

  /** How long {@code local} may take to report a child's status. */
  private static final int REPORT_MILLIS = 1_000;

  private final Path dir;
  private final Process launcher;
  private final Path launcherLog;
  private final Map<Integer, ProcessHandle> running = new TreeMap<>();

  /** The nodes that this program has started again. Only a parent learns a process's status. */
  private final Map<ProcessHandle, Process> children = new TreeMap<>();

  NodeProcesses(Path dir, Process launcher, Path launcherLog) {
    this.dir = dir;
    this.launcher = launcher;
    this.launcherLog = launcherLog;
  }

  Path log(int node) {
    return dir.resolve("node-" + node + ".log");
  }

  synchronized void started(int node, ProcessHandle byLauncher) {
    running.put(node, byLauncher);
  }

  synchronized void restarted(int node, Process child) {
    running.put(node, child.toHandle());
    children.put(child.toHandle(), child);
  }

  synchronized ProcessHandle get(int node) {
    ProcessHandle process = running.get(node);
    if (process == null) {
      throw new IllegalStateException("node-" + node + " is not running");
    }
    return process;
  }

  /** Gives a node to whoever is about to end it. One that has ended already stays to be noticed. */
  synchronized ProcessHandle release(int node) {
    ProcessHandle process = get(node);
    if (process.isAlive()) {
      running.remove(node);
    }
    return process;
  }

  synchronized List<ProcessHandle> all() {
    return List.copyOf(running.values());
  }

  synchronized List<Integer> endedUnasked() {
    return running.keySet().stream().filter(node -> !get(node).isAlive()).toList();
  }

  /** The status and the log's last lines of a node that has ended unasked. */
  String describe(int node) throws IOException, InterruptedException {
    OptionalInt status = status(node);
    List<String> lines = Files.readAllLines(log(node), ISO_8859_1);
    return "node-%d ended unasked, with %s. %s ends with:%n%s%n"
        .formatted(
            node,
            status.isPresent() ? "status " + status.getAsInt() : "the `local` that started it",
            log(node),
            String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES), lines.size())));
  }

  /** {@code local} prints every status of its own children but 0. */
  private OptionalInt status(int node) throws IOException, InterruptedException {
    if (child(node) instanceof Process child) {
      return OptionalInt.of(child.waitFor());
    }
    Thread.sleep(REPORT_MILLIS);
    Matcher report =
        Pattern.compile("node-" + node + " ended with status (\\d+)")
            .matcher(Files.readString(launcherLog, ISO_8859_1));
    if (report.find()) {
      return OptionalInt.of(Integer.parseInt(report.group(1)));
    }
    return launcher.isAlive() ? OptionalInt.of(0) : OptionalInt.empty();
  }

  private synchronized @Nullable Process child(int node) {
    return children.get(get(node));
  }
}
