package io.gridfold.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** What the operating system does for a benchmark. */
public final class Processes {
  private Processes() {}

  /** Keeps all of this process's threads on these cores, given as {@code taskset} takes them. */
  public static void pinSelf(String cores) throws IOException, InterruptedException {
    run("taskset", "--all-tasks", "--cpu-list", "--pid", cores, "" + ProcessHandle.current().pid());
  }

  public static double cpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().map(cpu -> cpu.toMillis() / 1e3).orElse(0.0);
  }

  static void signal(String name, ProcessHandle process) throws IOException, InterruptedException {
    run("sh", "-c", "kill -s " + name + " " + process.pid());
  }

  public static void deleteTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  static void run(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = String.join(" ", process.inputReader().readAllLines());
    if (process.waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + output);
    }
  }
}
