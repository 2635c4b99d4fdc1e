package io.gridfold.sim.planted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/** The program behind {@code sim/planted-bugs/run}, which describes it. */
final class Planter {
  private final Path scratch;
  private final boolean onlyCompile;
  private final boolean quick;

  private Planter(Path scratch, boolean onlyCompile, boolean quick) {
    this.quick = quick;
    this.scratch = scratch;
    this.onlyCompile = onlyCompile;
  }

  /**
   * Takes a scratch folder, perhaps {@code --compile} or {@code --quick}, and patterns for the
   * bugs' names.
   */
  static void main(String[] arguments) throws Exception {
    var wanted = new ArrayList<>(List.of(arguments));
    var planter =
        new Planter(
            Path.of(wanted.removeFirst()).toAbsolutePath(),
            wanted.remove("--compile"),
            wanted.remove("--quick"));
    var bugs = new ArrayList<PlantedBug>();
    try (var files = Files.newDirectoryStream(Path.of("sim/planted-bugs"), "*.txt")) {
      for (Path file : files) {
        bugs.addAll(PlantedBug.readAll(file));
      }
    }
    bugs.removeIf(bug -> !wanted.isEmpty() && wanted.stream().noneMatch(bug.name()::matches));

    var trials = new ArrayList<Future<Boolean>>();
    try (var pool =
        Executors.newFixedThreadPool(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), Trial.CORES))) {
      for (PlantedBug bug : bugs) {
        int number = trials.size();
        trials.add(pool.submit(() -> planter.plant(bug, number)));
      }
    }
    long good = trials.stream().filter(Future::resultNow).count();
    System.out.printf(
        "%d of %d planted bugs %s%n",
        good, bugs.size(), planter.onlyCompile ? "compile" : "are caught");
    System.exit(good > 0 && good == bugs.size() ? 0 : 1);
  }

  private boolean plant(PlantedBug bug, int number) throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory(scratch, bug.name());
    try {
      bug.compile(folder);
      if (onlyCompile) {
        return true;
      }
      for (String tests : bug.tests()) {
        String methods = quick ? methodsInQuickCheck(tests) : ".*";
        if (methods.isEmpty()) {
          continue;
        }
        Optional<String> failure = new Trial(folder, number, quick).firstFailure(tests, methods);
        if (failure.isPresent()) {
          System.out.println("caught  " + bug.name() + " by " + failure.get());
          return true;
        }
      }
      System.out.println("ESCAPED " + bug.name());
    } catch (IllegalStateException stale) {
      System.out.println("BROKEN  " + bug.name() + ": " + stale.getMessage());
    }
    return false;
  }

  /** A pattern for their names, which is empty if there are none. */
  private static String methodsInQuickCheck(String tests) throws IOException {
    if (tests.endsWith("IT")) {
      return Files.readString(Path.of(".ci/quick")).contains(tests) ? ".*" : "";
    }
    List<String> slow = Files.readAllLines(Path.of(".ci/slow-tests.txt"));
    return slow.contains(tests)
        ? slow.stream()
            .filter(line -> line.startsWith(tests + "#"))
            .map(line -> line.substring(tests.length() + 1))
            .collect(Collectors.joining("|"))
        : ".*";
  }
}
