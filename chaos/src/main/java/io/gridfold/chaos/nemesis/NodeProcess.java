package io.gridfold.chaos.nemesis;

import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.load.Pause;
import io.gridfold.chaos.load.Target;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node, which may be running, paused or down. Owned by the nemesis's thread. */
final class NodeProcess {
  private static final Duration STOP_LIMIT = Duration.ofSeconds(30);

  /** The status after SIGKILL. A node with another one was already on its way out. */
  private static final int KILLED = 137;

  final int index;
  final Target target;
  final Folder folder;
  private final List<String> command;
  private final Path log;
  private final History history;
  private volatile @Nullable Process process;
  private volatile @Nullable String exit;

  NodeProcess(
      int index, Target target, Folder folder, List<String> command, Path log, History history) {
    this.index = index;
    this.target = target;
    this.folder = folder;
    this.log = log;
    this.history = history;
    this.command = command;
  }

  /** Starts it unless it runs, with these options besides its own. */
  void start(String... options) throws IOException {
    if (process == null) {
      var builder =
          new ProcessBuilder(Stream.concat(command.stream(), Stream.of(options)).toList())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
      builder.environment().put("GRIDFOLD_NO_BUILD", "1");
      process = builder.start();
    }
  }

  /** Notes it if the node ended though nobody stopped it. */
  boolean died() {
    Process running = process;
    if (running == null || running.isAlive()) {
      return false;
    }
    process = null;
    endedUnasked(running);
    return true;
  }

  private void endedUnasked(Process ended) {
    exit = "%s ended unasked, with status %d; see %s".formatted(this, ended.exitValue(), log);
    history.incident(Promise.NODES_STAY_UP, exit);
  }

  /** How it last ended unasked, if it ever has. */
  Optional<String> exit() {
    return Optional.ofNullable(exit);
  }

  void kill() {
    Process running = process;
    if (running != null && !died()) {
      process = null;
      if (running.destroyForcibly().onExit().join().exitValue() != KILLED) {
        endedUnasked(running);
      }
    }
  }

  void terminate() {
    Process running = process;
    if (running != null && !died()) {
      running.destroy();
      if (!Pause.until(STOP_LIMIT, () -> !running.isAlive())) {
        history.incident(Promise.THE_CLUSTER_HEALS, this + " ignored SIGTERM for " + STOP_LIMIT);
      }
      process = null;
      running.destroyForcibly().onExit().join();
    }
  }

  /** How many lines of its log, over all its starts, have this text. */
  long logged(String text) throws IOException {
    try (var lines = Files.lines(log, StandardCharsets.ISO_8859_1)) {
      return lines.filter(line -> line.contains(text)).count();
    }
  }

  void pause() throws IOException {
    signal("STOP");
    // A thread stops only when its system call returns.
    Pause.millis(200);
  }

  void resume() throws IOException {
    signal("CONT");
  }

  private void signal(String name) throws IOException {
    Process running = process;
    if (running != null && !died()) {
      Shell.run("sh", "-c", "kill -s " + name + " " + running.pid());
    }
  }

  @Override
  public String toString() {
    return target.name();
  }
}
