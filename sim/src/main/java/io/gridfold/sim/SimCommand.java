package io.gridfold.sim;

import io.gridfold.api.MergeStage;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.drill.CostDrill;
import io.gridfold.sim.drill.CrowdDrills;
import io.gridfold.sim.drill.ErasingDrill;
import io.gridfold.sim.drill.HistoryDrill;
import io.gridfold.sim.drill.LossDrill;
import io.gridfold.sim.drill.MergeDrills;
import io.gridfold.sim.drill.ScaleDrill;
import io.gridfold.sim.drill.SlowTileDrill;
import io.gridfold.sim.load.LoadSweep;
import io.gridfold.sim.steps.StepDrill;
import io.gridfold.sim.world.TraceLogs;
import io.gridfold.sim.world.World;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code gridfold sim}. */
@Command(name = "sim", description = "Run whole clusters under seeded faults, and check them.")
public final class SimCommand implements Callable<Integer> {
  private static final Pattern RANGE = Pattern.compile("(-?\\d{1,18})\\.\\.(-?\\d{1,18})");

  private static final String USUAL_SEEDS = "1..1000";

  private static final int FEED_ROWS_PER_SECOND = 400_000;

  private record Range(long first, long last) {
    static Range of(String text) {
      Matcher range = RANGE.matcher(text);
      if (!range.matches() || Long.parseLong(range.group(1)) > Long.parseLong(range.group(2))) {
        throw new IllegalArgumentException("--seeds takes a range such as 1..1000, not " + text);
      }
      return new Range(Long.parseLong(range.group(1)), Long.parseLong(range.group(2)));
    }
  }

  private enum Drill {
    HOT_CELL,
    CRASHING_WORKERS,
    STOPPED_SLICING,
    STOPPED_FOLDING,
    SCALE,
    COST,
    CROWD_COST,
    CROWD,
    CROWD_WITH_FAULTS,
    SLOW_NETWORK,
    FULL_WRITERS,
    SLOW_TILE,
    LOSS,
    ERASING,
    OLD_HOURS,
    STEPS,
    HISTORY,
    LOAD,
    MACHINES
  }

  @Option(
      names = "--seeds",
      paramLabel = "A..B",
      description =
          "The seeds to run, both ends included. Negative ones have a crowd, and every twentieth seed brings its negative along (default: "
              + USUAL_SEEDS
              + "). The load, machines, loss, erasing and old_hours drills take them too.")
  private @Nullable String seeds;

  @Option(names = "--threads", description = "Seeds to run at once (default: one for each core).")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--seed", description = "Replay this one seed.")
  private @Nullable Long seed;

  @Option(names = "--trace", description = "With --seed: print each fault, call, message and log.")
  private boolean trace;

  @Option(
      names = "--drill",
      paramLabel = "NAME",
      description = "Run one scenario at full size, with --seed or 1: ${COMPLETION-CANDIDATES}.")
  private @Nullable Drill drill;

  @Option(
      names = "--nodes",
      description = "For the scale, cost and machines drills (default: ${DEFAULT-VALUE}).")
  private int nodes = 1_000;

  @Option(
      names = "--scale",
      description =
          "For the cost and machines drills: the load, as in bench (default: ${DEFAULT-VALUE}).")
  private int scale = 50;

  @Option(
      names = "--trials",
      paramLabel = "REGEX",
      description =
          "For the steps, load and machines drills: run only the trials whose name has a match.")
  private Pattern trials = Pattern.compile("");

  @Override
  public Integer call() {
    TraceLogs.install();
    if (nodes < 3) {
      throw new IllegalArgumentException("--nodes must be 3 or more, not " + nodes);
    }
    return seed == null
            && (drill == null || Set.of(Drill.LOSS, Drill.ERASING, Drill.OLD_HOURS).contains(drill))
        ? sweep()
        : replay(seed == null ? 1 : seed);
  }

  private Report runDrill(Drill chosen, World world) {
    return switch (chosen) {
      case HOT_CELL -> MergeDrills.hotCell(world, FEED_ROWS_PER_SECOND, 10);
      case CRASHING_WORKERS -> MergeDrills.crashingWorkers(world, 120);
      case STOPPED_SLICING ->
          MergeDrills.stoppedMerging(world, MergeStage.SLICE, FEED_ROWS_PER_SECOND);
      case STOPPED_FOLDING ->
          MergeDrills.stoppedMerging(world, MergeStage.FOLD, FEED_ROWS_PER_SECOND);
      case SCALE -> ScaleDrill.run(world, nodes, 1);
      case COST -> CostDrill.run(world, nodes, scale);
      case CROWD_COST -> CostDrill.crowd(world, nodes, scale);
      case CROWD -> CrowdDrills.crowd(world);
      case CROWD_WITH_FAULTS -> CrowdDrills.crowdWithFaults(world);
      case SLOW_NETWORK -> CrowdDrills.slowNetwork(world);
      case FULL_WRITERS -> CrowdDrills.fullWriters(world);
      case SLOW_TILE -> SlowTileDrill.run(world, 60);
      case LOSS -> LossDrill.run(world);
      case ERASING -> ErasingDrill.run(world);
      case OLD_HOURS -> Simulation.runWithOldHours(world);
      case STEPS -> runSteps(world.seed());
      case LOAD -> loadSweep(world.seed()).runCollapses(trace ? 1 : threads);
      case MACHINES -> loadSweep(world.seed()).runOnMachines(nodes, scale, trace ? 1 : threads);
      case HISTORY -> HistoryDrill.run(world, 30);
    };
  }

  private Report runSteps(long oneSeed) {
    return new StepDrill(oneSeed, this::newWorld, trials.asPredicate(), System.out::println)
        .run(trace ? 1 : threads);
  }

  private LoadSweep loadSweep(long oneSeed) {
    Range range = seeds == null ? new Range(oneSeed, oneSeed) : Range.of(seeds);
    List<Long> all = LongStream.rangeClosed(range.first, range.last).boxed().toList();
    return new LoadSweep(all, this::newWorld, trials.asPredicate(), System.out::println);
  }

  private World newWorld(long oneSeed) {
    var world = new World(oneSeed);
    if (trace) {
      world.traceTo(System.out::println);
    }
    return world;
  }

  private int replay(long oneSeed) {
    World world = newWorld(oneSeed);
    try {
      System.out.println(drill == null ? Simulation.run(world) : runDrill(drill, world));
      // Each trial of these drills has a world of its own.
      if (drill == Drill.LOAD || drill == Drill.MACHINES) {
        System.out.println("no answer was wrong");
      } else if (drill == Drill.STEPS) {
        System.out.printf("seed %d passed%n", oneSeed);
      } else {
        System.out.printf("seed %d passed, fingerprint %016x%n", oneSeed, world.fingerprint());
      }
      return 0;
    } catch (AssertionError failure) {
      System.out.printf("seed %d failed at %.6f s%n", oneSeed, world.nowNanos() / 1e9);
      failure.printStackTrace(System.out);
      return 1;
    }
  }

  private int sweep() {
    Range range = Range.of(seeds == null ? USUAL_SEEDS : seeds);
    if (threads < 1 || trace) {
      throw new IllegalArgumentException(
          trace ? "--trace needs --seed" : "--threads must be 1 or more, not " + threads);
    }
    long startNanos = System.nanoTime();
    var sweep =
        new Sweep(
            world -> drill == null ? Simulation.run(world) : runDrill(drill, world),
            range.first,
            range.last,
            threads,
            Integer.MAX_VALUE,
            System.out::println);
    System.out.printf("%-56s %16s %10s%n", "while faults ran", "total", "in seeds");
    sweep
        .counts()
        .forEach((name, count) ->
            System.out.printf("%-56s %,16d %,10d%n", name, count.total(), count.seeds()));
    System.out.printf(
        "%,d seeds, %,d failed, in %.0f s%n",
        sweep.seeds(), sweep.failures().size(), (System.nanoTime() - startNanos) / 1e9);
    return sweep.failures().isEmpty() ? 0 : 1;
  }
}
