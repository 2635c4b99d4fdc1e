package io.gridfold.bench;

import io.gridfold.bench.load.Traffic;
import io.gridfold.bench.run.Plan;
import io.gridfold.bench.run.Step;
import io.gridfold.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that shape a benchmark's load, whatever store takes it. */
public final class WorkloadOptions {
  private static final double KESTREL_QUERIES_PER_SECOND = 2_000;
  private static final Duration KESTREL_PRELOAD = Duration.ofMinutes(19);
  private static final int MOST_DATASETS = 1_000;
  private static final Duration STEP = Duration.ofMinutes(1);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(6);

  @Mixin public FleetOptions fleet = new FleetOptions();
  @Mixin private QueryOptions queries = new QueryOptions();

  @Option(
      names = "--scale",
      paramLabel = "N",
      description = "Times 2 million cars and 2,000 queries a second (1).")
  double scale = 1;

  @Option(
      names = "--datasets",
      paramLabel = "N",
      description = "How many datasets, of Zipf sizes, share those cars and queries (1).")
  int datasets = 1;

  @Option(
      names = "--queries",
      split = ",",
      paramLabel = "RATE",
      description = "Queries a second, a step for each (2000 times the scale).")
  private List<Double> queryRates = new ArrayList<>();

  @Option(
      names = "--feed",
      split = ",",
      paramLabel = "RATE",
      description = "Readings a second, a step for each; no fewer than the scale gives.")
  private List<Double> feedRates = new ArrayList<>();

  @Option(
      names = "--preload",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "How much of the feed is stored first (19m, or a draw's longest series).")
  private @Nullable Duration preload;

  @Option(
      names = "--history",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "Also store sparser readings over this long before that (0).")
  Duration history = Duration.ZERO;

  @Option(
      names = "--history-readings",
      paramLabel = "N",
      description = "How many (1e9 times the scale).")
  private double historyReadings;

  @Option(
      names = "--warm-up",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "Untimed load before the first step (30s).")
  Duration warmUp = Duration.ofSeconds(30);

  @Option(
      names = "--settle",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "The untimed start of each step (2s).")
  Duration settle = Duration.ofSeconds(2);

  @Option(
      names = "--duration",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description =
          "The timed length of each step (1m; 15s in --search, 30s in --search-feed, 0 with --phases); 0 leaves only the drills.")
  private @Nullable Duration duration;

  @Option(
      names = "--check",
      paramLabel = "N",
      description = "About how many answers of each step are checked (100).")
  private int checks = 100;

  @Option(
      names = "--write-timeout",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "When a write is sent to another node (2s).")
  Duration writeTimeout = Duration.ofSeconds(2);

  /**
   * Lets 0.3.1 and older be checked, so set it for those alone. It is off because it weakens the
   * check. See journal/checking-one-cluster.md.
   */
  @Option(
      names = "--slow-write",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description =
          "For a build without earliest_cut: a write this slow may count before its cut (never).")
  private @Nullable Duration slowWrite;

  public Plan plan(int nodes, long startMillis) {
    if (datasets < 1
        || datasets > MOST_DATASETS
        || (datasets > 1 && FleetOptions.cars(scale) < 10 * datasets)) {
      throw new IllegalArgumentException(
          "--datasets is from 1 to %d, and a tenth of the cars at most, not %d"
              .formatted(MOST_DATASETS, datasets));
    }
    Workload base = fleet.base();
    var workload =
        new Workload(fleet.world(scale), queries.over(base.queries()), base.sharesCores());
    long reachMillis = Math.max(KESTREL_PRELOAD.toMillis(), base.queries().longestSpanMillis());
    return new Plan(
        workload,
        fleet.tags || workload.queries().directed(),
        fleet.feed(nodes, true),
        FleetOptions.cars(scale),
        datasets,
        startMillis,
        preload == null ? Duration.ofMillis(reachMillis) : preload,
        history,
        Math.round(historyReadings > 0 ? historyReadings : 1e9 * scale),
        settle,
        checks);
  }

  Duration stepLength(Duration byDefault) {
    return duration == null ? byDefault : duration;
  }

  Duration stepLength() {
    return stepLength(STEP);
  }

  /** Phases take the steps' place, unless those are given a length. */
  boolean hasSteps(boolean hasPhases) {
    return stepLength(hasPhases ? Duration.ZERO : STEP).isPositive();
  }

  /** Whether any rate is given apart from the scale. */
  boolean hasRates() {
    return !queryRates.isEmpty() || !feedRates.isEmpty();
  }

  public Traffic.Patience patience() {
    return new Traffic.Patience(QUERY_TIMEOUT, writeTimeout, Optional.ofNullable(slowWrite));
  }

  /** A step for each pair of a feed rate and a query rate. */
  public List<Step> steps(Plan plan) {
    var steps = new ArrayList<Step>();
    for (double feed : feedRates.isEmpty() ? List.of(plan.readingsPerSecond()) : feedRates) {
      if (feed < plan.readingsPerSecond()) {
        throw new IllegalArgumentException(
            "--feed %.0f is below the %.0f readings a second of --scale %s"
                .formatted(feed, plan.readingsPerSecond(), scale));
      }
      for (double rate :
          queryRates.isEmpty() ? List.of(KESTREL_QUERIES_PER_SECOND * scale) : queryRates) {
        steps.add(new Step("step", rate, feed, Step.Event.waiting(stepLength())));
      }
    }
    return steps;
  }

  /** At the first step's query rate and the plan's own feed rate. */
  public Step warmUp(Plan plan) {
    double rate = steps(plan).getFirst().queriesPerSecond();
    return new Step("warm-up", rate, plan.readingsPerSecond(), Step.Event.waiting(warmUp));
  }
}
