package io.gridfold.cli.limits;

import io.gridfold.cli.fixture.Gridfold;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** What a process holds after a full collection, as the lines of jcmd's histogram. */
record LiveHeap(List<String> lines) {
  static LiveHeap of(ProcessHandle process) throws Exception {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    var command = new ProcessBuilder(jcmd, "" + process.pid(), "GC.class_histogram");
    return new LiveHeap(Gridfold.run(command, "").succeeded().lines().map(String::strip).toList());
  }

  /** Without the filler that the collector puts behind large arrays. */
  long bytes() {
    return Long.parseLong(lines.getLast().split(" +", -1)[2])
        - sum("[Ljdk.internal.vm.FillerElement;", 2);
  }

  long instances(Class<?> type) {
    return sum(type.getName(), 1);
  }

  private long sum(String type, int column) {
    return lines.stream()
        .map(line -> line.split(" +"))
        .filter(words -> words.length > 3 && words[3].equals(type))
        .mapToLong(words -> Long.parseLong(words[column]))
        .sum();
  }

  @Override
  public String toString() {
    return lines.stream().limit(30).collect(Collectors.joining("\n", "", "\n" + lines.getLast()));
  }
}
