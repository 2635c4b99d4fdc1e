package io.gridfold.bench;

import io.gridfold.bench.run.Comeback;
import io.gridfold.bench.run.Drills;
import io.gridfold.bench.run.Phase;
import io.gridfold.bench.run.Plan;
import io.gridfold.bench.run.Storm;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import picocli.CommandLine.Option;

/** The options for what happens after the steady steps. */
final class DrillOptions {
  private static final String NO_URL = " cannot take --url";
  private static final String NEEDS_CAPACITY = " needs --capacity or --search";
  private static final String NEEDS_LIMIT = " needs --feed-limit or --search-feed";

  @Option(
      names = "--drill",
      split = ",",
      paramLabel = "DRILL",
      description = "Drills to run at the first step's rates: ${COMPLETION-CANDIDATES}.")
  List<Drills.Drill> drills = new ArrayList<>();

  @Option(
      names = "--drill-time",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "How long a flood or a lasting fault goes on, or another user is busy (30s).")
  Duration time = Duration.ofSeconds(30);

  @Option(
      names = "--down-time",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "How long a node stays killed or paused (5s).")
  Duration downTime = Duration.ofSeconds(5);

  @Option(
      names = "--back-time",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "How long the load is still timed once that node is up again (2s).")
  Duration backTime = Duration.ofSeconds(2);

  @Option(
      names = "--back-at",
      paramLabel = "STAGE",
      description = "That node gets requests again once it listens, answers or is ready (ready).")
  Comeback.Stage backAt = Comeback.Stage.READY;

  @Option(
      names = "--gone-time",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "How long one node has been gone when a second restarts (1m).")
  Duration goneTime = Duration.ofMinutes(1);

  @Option(
      names = "--outage",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "How far behind the feed is when it resumes (10m).")
  Duration outage = Duration.ofMinutes(10);

  @Option(
      names = "--storm-stored",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "How much of its feed each of the storm's cars has stored (20m).")
  Duration stormStored = Duration.ofMinutes(20);

  @Option(
      names = "--storm-time",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "The time within which they all want to send it (1m).")
  Duration stormTime = Duration.ofMinutes(1);

  @Option(
      names = "--storm-writes",
      paramLabel = "N",
      description = "The most of their requests that are open at once (1024).")
  private int stormWrites = 1_024;

  @Option(
      names = "--recovery-time",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description =
          "The longest that a drill waits for the cluster to be level, to store the storm or to erase (5m).")
  Duration recoveryTime = Duration.ofMinutes(5);

  @Option(
      names = "--capacity",
      paramLabel = "RATE",
      description =
          "The highest query rate that holds, for query-flood and phases (what --search finds).")
  private double capacity;

  @Option(
      names = "--feed-limit",
      paramLabel = "RATE",
      description =
          "The highest reading rate that holds, for feed-flood and phases (what --search-feed finds).")
  private double feedLimit;

  @Option(
      names = "--erased-cars",
      paramLabel = "N",
      description = "Cars of the feed in the erase drill, and as many of the history (1).")
  private int erasedCars = 1;

  @Option(
      names = "--pages",
      paramLabel = "N",
      description = "Open map pages in the pages drill (3000).")
  private int pages = 3_000;

  @Option(
      names = "--watches",
      paramLabel = "N",
      description = "Open streams in the watch drill (3000).")
  private int watches = 3_000;

  @Option(
      names = "--watch-step",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "The time between a stream's events (5s).")
  Duration watchStep = Duration.ofSeconds(5);

  /** Refuses drills and phases that could not run, before any time is spent. */
  void check(
      List<Phase> phases, boolean ownCluster, boolean searchesQueries, boolean searchesFeed) {
    boolean knowsCapacity = capacity > 0 || searchesQueries;
    boolean knowsLimit = feedLimit > 0 || searchesFeed;
    require(erasedCars > 0, "--erased-cars must be at least 1");
    for (Drills.Drill drill : drills) {
      String name = "the " + drill + " drill";
      require(ownCluster || !drill.needsLocalCluster(), name + NO_URL);
      require(knowsCapacity || drill != Drills.Drill.QUERY_FLOOD, name + NEEDS_CAPACITY);
      require(knowsLimit || drill != Drills.Drill.FEED_FLOOD, name + NEEDS_LIMIT);
    }
    for (Phase phase : phases) {
      String name = "the phase " + phase.name();
      boolean inPercent = phase.queries() instanceof Phase.Ramp ramp && ramp.isPercent();
      require(ownCluster || !phase.event().strikesNodes(), name + NO_URL);
      require(knowsCapacity || !inPercent, name + NEEDS_CAPACITY);
      require(knowsLimit || !phase.feed().isPercent(), name + NEEDS_LIMIT);
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  /** How far back a run with these drills writes and asks. */
  Duration reach(Plan plan) {
    Drills.Settings settings = settings(Map.of());
    return drills.stream()
        .map(drill -> settings.reach(drill, plan.lateness()))
        .reduce(plan.reach(), BinaryOperator.maxBy(Duration::compareTo));
  }

  boolean floodsQueries() {
    return drills.contains(Drills.Drill.QUERY_FLOOD);
  }

  /** Limits that were not given are those that the searches {@code found}. */
  Drills.Settings settings(Map<String, Double> found) {
    return new Drills.Settings(
        time,
        downTime,
        backTime,
        backAt,
        goneTime,
        outage,
        recoveryTime,
        capacity > 0 ? capacity : found.getOrDefault("queries_s", 0.0),
        feedLimit > 0 ? feedLimit : found.getOrDefault("readings_s", 0.0),
        erasedCars,
        pages,
        watches,
        watchStep,
        new Storm.Settings(stormStored, stormTime, stormWrites));
  }
}
