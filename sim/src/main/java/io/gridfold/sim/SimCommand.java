package io.gridfold.sim;

import io.gridfold.sim.world.TraceLogs;
import io.gridfold.sim.world.World;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code gridfold sim}. */
@Command(name = "sim", description = "Run whole clusters under seeded faults, and check them.")
public final class SimCommand implements Callable<Integer> {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,18})\\.\\.(\\d{1,18})");

  @Option(
      names = "--seeds",
      paramLabel = "A..B",
      description = "The seeds to run, both ends included (default: ${DEFAULT-VALUE}).")
  private String seeds = "1..1000";

  @Option(names = "--threads", description = "Seeds to run at once (default: one for each core).")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--seed", description = "Replay this one seed.")
  private @Nullable Long seed;

  @Option(names = "--trace", description = "With --seed: print each fault, call, message and log.")
  private boolean trace;

  @Override
  public Integer call() {
    TraceLogs.install();
    return seed == null ? sweep() : replay(seed);
  }

  private int replay(long oneSeed) {
    var world = new World(oneSeed);
    if (trace) {
      world.traceTo(System.out::println);
    }
    try {
      Simulation.Result result = Simulation.run(world);
      result.counts().forEach((name, count) -> System.out.printf("%-56s %,12d%n", name, count));
      System.out.printf("seed %d passed, fingerprint %016x%n", oneSeed, result.fingerprint());
      return 0;
    } catch (AssertionError failure) {
      System.out.printf("seed %d failed at %.6f s%n", oneSeed, world.nowNanos() / 1e9);
      failure.printStackTrace(System.out);
      return 1;
    }
  }

  private int sweep() {
    Matcher range = RANGE.matcher(seeds);
    if (!range.matches() || Long.parseLong(range.group(1)) > Long.parseLong(range.group(2))) {
      throw new IllegalArgumentException("--seeds takes a range such as 1..1000, not " + seeds);
    }
    if (threads < 1 || trace) {
      throw new IllegalArgumentException(
          trace ? "--trace needs --seed" : "--threads must be 1 or more, not " + threads);
    }
    long first = Long.parseLong(range.group(1));
    long last = Long.parseLong(range.group(2));
    long startNanos = System.nanoTime();
    var sweep =
        new Sweep(
            first,
            last,
            threads,
            (failed, why) -> System.out.println("seed " + failed + " failed: " + why.getMessage()));
    System.out.printf("%-56s %16s %10s%n", "while faults ran", "total", "in seeds");
    sweep
        .counts()
        .forEach((name, count) ->
            System.out.printf("%-56s %,16d %,10d%n", name, count.total(), count.seeds()));
    System.out.printf(
        "%,d seeds, %,d failed, in %.0f s%n",
        last - first + 1, sweep.failures().size(), (System.nanoTime() - startNanos) / 1e9);
    return sweep.failures().isEmpty() ? 0 : 1;
  }
}
