package io.gridfold.bench.run;

import io.gridfold.bench.cluster.LocalCluster;
import io.gridfold.bench.http.Api;
import io.gridfold.bench.http.Json;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Queries;
import io.gridfold.bench.run.Phase.Event;
import io.gridfold.bench.run.Phase.Ramp;
import io.gridfold.bench.workload.Atlas;
import io.gridfold.bench.workload.Focus;
import io.gridfold.bench.workload.Outline;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the name of a drill into steps or phases: something happens while the usual load goes on.
 */
public final class Drills {
  private static final Duration AFTERMATH = Duration.ofSeconds(15);
  private static final Duration COUNTING = Duration.ofSeconds(1);
  private static final int MOST_VICTIMS = 5;
  private static final int ROAD_SEGMENTS = 50_000;

  /** The drills, which the command line names in kebab case. */
  public enum Drill {
    KILL,
    PAUSE,
    EMPTY,
    ROLLING_RESTART,
    SLOW,
    FULL_DISK,
    SECOND_RESTART,
    POWER_LOSS,
    OUTSIDE,
    QUERY_FLOOD,
    FEED_FLOOD,
    LONG_SERIES,
    OUTAGE,
    STORM,
    MERGE_STOP,
    BACKLOG,
    DASHBOARDS,
    HUGE_QUERY,
    EXPORT,
    ERASE,
    BACKFILL,
    WATCH,
    POLYGONS,
    CIRCLES,
    CORRIDORS,
    MOVING,
    DIRECTIONS,
    DISTRICTS,
    ROADS,
    ROADS_WITH_SENSORS,
    PAGES,
    CROWD,
    ONE_DISTRICT,
    CRASHING_WORKERS;

    public boolean needsLocalCluster() {
      return switch (this) {
        case KILL,
            PAUSE,
            EMPTY,
            ROLLING_RESTART,
            SLOW,
            FULL_DISK,
            SECOND_RESTART,
            POWER_LOSS,
            CRASHING_WORKERS ->
            true;
        default -> false;
      };
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /**
   * The drills' sizes.
   *
   * @param time how long a flood or a lasting fault goes on, or another user is busy
   * @param downTime how long a node stays killed or paused
   * @param backTime how long the load is still timed once that node is up again
   * @param backAt from when that node gets requests again
   * @param goneTime how long one node has been gone when a second restarts
   * @param outage how far behind the feed is when it resumes
   * @param recoveryTime the longest wait for the cluster to be level again
   * @param capacity the highest query rate that holds, as {@code feedLimit} is of readings
   */
  public record Settings(
      Duration time,
      Duration downTime,
      Duration backTime,
      Comeback.Stage backAt,
      Duration goneTime,
      Duration outage,
      Duration recoveryTime,
      double capacity,
      double feedLimit,
      int erasedCars,
      int pages,
      int watches,
      Duration watchStep,
      Storm.Settings storm) {
    /** How far back a drill's own writes, and those of its queries that are checked, may reach. */
    public Duration reach(Drill drill, Duration lateness) {
      return switch (drill) {
        case STORM -> storm.stored().plus(lateness).plus(recoveryTime).plus(time);
        case OUTAGE -> outage.plus(lateness).plus(recoveryTime);
        case BACKFILL -> Run.BACKFILL_AGE.plusDays(1);
        case LONG_SERIES, DISTRICTS, ROADS, ROADS_WITH_SENSORS, PAGES -> Duration.ofMinutes(12);
        default -> Duration.ZERO;
      };
    }

    double seconds() {
      return time.toMillis() / 1e3;
    }
  }

  private final Run run;
  private final Api api;
  private final @Nullable LocalCluster cluster;
  private final Settings settings;
  private final Step usual;
  private final Map<String, Double> found = new LinkedHashMap<>();

  /** The drills run at the rates of {@code usual}. */
  public Drills(Run run, Api api, @Nullable LocalCluster cluster, Settings settings, Step usual) {
    this.run = run;
    this.api = api;
    this.cluster = cluster;
    this.settings = settings;
    this.usual = usual;
  }

  public List<StepResult> play(Drill drill) throws Exception {
    List<Phase> phases = phases(drill);
    var results = new ArrayList<>(phases.isEmpty() ? List.<StepResult>of() : play(phases));
    for (Step step : steps(drill)) {
      results.add(run.step(step));
    }
    return results;
  }

  public List<StepResult> play(List<Phase> phases) throws Exception {
    var events =
        new PhaseEvents(phases, api.access().urls().size(), this::faults, run.meeting().leads());
    return new Phases(run, settings, usual, phases, events).play();
  }

  /** A flood's onset is timed apart, since a node takes it for a burst. */
  private List<Phase> phases(Drill drill) {
    String name = drill.toString();
    Duration time = settings.time();
    Duration onset = time.dividedBy(5);
    Duration after = Collections.min(List.of(AFTERMATH, settings.recoveryTime()));
    Ramp feed = Phase.USUAL_FEED;
    return switch (drill) {
      case QUERY_FLOOD ->
          List.of(
              Phase.of(name + ", onset", onset, Ramp.percent(300), feed, Event.NONE),
              Phase.of(name, time.minus(onset), Ramp.percent(300), feed, Event.NONE),
              Phase.of(name + ", after", after, null, feed, Event.NONE));
      case FEED_FLOOD ->
          List.of(
              Phase.of(name, time.plus(run.plan().settle()), null, Ramp.percent(200), Event.NONE));
      case DASHBOARDS -> List.of(Phase.of(name, time, null, feed, Event.BURST));
      default -> List.of();
    };
  }

  private List<Step> steps(Drill drill) {
    var neighbours = new Neighbours(run, api, settings.time());
    var floods = new Floods(run, settings);
    int last = api.access().urls().size() - 1;
    return switch (drill) {
      case KILL -> eachNode(drill, node -> _ -> faults().killAndRestart(node, false));
      case EMPTY -> eachNode(drill, node -> _ -> faults().killAndRestart(node, true));
      case PAUSE -> eachNode(drill, node -> _ -> faults().pauseAndResume(node));
      case ROLLING_RESTART -> led(drill, _ -> faults().rollingRestart());
      case SLOW -> led(drill, _ -> faults().slow(last));
      case FULL_DISK -> led(drill, _ -> faults().fullDisk());
      case SECOND_RESTART -> led(drill, _ -> faults().secondRestart(last, 0));
      case POWER_LOSS -> led(drill, _ -> faults().powerLoss());
      case OUTSIDE ->
          List.of(
              step(
                  "outside",
                  _ -> new OutsideFault(run.traffic(), api).await(settings.recoveryTime())));
      case QUERY_FLOOD, FEED_FLOOD, DASHBOARDS -> List.of();
      case LONG_SERIES -> led(drill, floods::longSeries);
      case OUTAGE -> List.of(step("outage", _ -> floods.outage()));
      case STORM ->
          List.of(
              usual
                  .as("storm", Step.Kind.STORM)
                  .during(_ -> new Storm(run, api.access(), settings).happen(found)));
      case MERGE_STOP -> led(drill, _ -> stopMerging());
      case BACKLOG -> led(drill, this::backlog);
      case HUGE_QUERY -> led(drill, _ -> neighbours.hugeQueries());
      case EXPORT -> led(drill, _ -> neighbours.export());
      case ERASE -> led(drill, _ -> new ErasedCars(run, api, settings).erase());
      case WATCH -> led(drill, _ -> neighbours.watch(settings.watches(), settings.watchStep()));
      case POLYGONS -> focused(drill, Focus.POLYGONS);
      case CIRCLES -> focused(drill, Focus.CIRCLES);
      case CORRIDORS -> focused(drill, Focus.CORRIDORS);
      case MOVING -> focused(drill, Focus.MOVING);
      case DIRECTIONS -> focused(drill, Focus.DIRECTIONS);
      case DISTRICTS -> many(drill, Atlas.districts(run.world()), Duration.ofSeconds(1));
      case ROADS, ROADS_WITH_SENSORS ->
          many(drill, Atlas.roads(run.world(), ROAD_SEGMENTS), Duration.ofMinutes(1));
      case PAGES ->
          led(
              drill,
              queries ->
                  new MapPages(run, api.access(), settings.time()).open(settings.pages(), queries));
      case BACKFILL -> List.of(step("backfill", _ -> neighbours.backfill()));
      case CROWD, ONE_DISTRICT ->
          List.of(
              step(drill.toString(), queries -> crowd(queries, drill == Drill.ONE_DISTRICT)),
              step("crowded", Step.Event.waiting(settings.time())));
      case CRASHING_WORKERS -> List.of(step(drill.toString(), _ -> crashWorkers()));
    };
  }

  /** Figures for programs, of the drills that have run. */
  public Map<String, Double> found() {
    return found;
  }

  private List<Step> focused(Drill drill, Focus focus) {
    return List.of(step(drill.toString(), Step.Event.waiting(settings.time())).focused(focus));
  }

  private List<Step> many(Drill drill, List<Outline> regions, Duration period) {
    var user = new ManyRegions(run, api, settings.time(), drill == Drill.ROADS_WITH_SENSORS);
    return led(drill, queries -> user.ask(regions, period, queries));
  }

  private List<Step> eachNode(Drill drill, IntFunction<Step.Event> event) {
    return IntStream.range(0, Math.min(api.access().urls().size(), MOST_VICTIMS))
        .mapToObj(node -> step(drill + " " + node, event.apply(node)))
        .toList();
  }

  /** A drill that part 0 carries out, while the other parts only keep up their load. */
  private List<Step> led(Drill drill, Step.Event event) {
    return List.of(step(drill.toString(), run.meeting().leads() ? event : _ -> ""));
  }

  private Step step(String name, Step.Event event) {
    return new Step(name, usual.queriesPerSecond(), usual.readingsPerSecond(), event);
  }

  private Faults faults() {
    if (cluster == null) {
      throw new IllegalStateException("only a cluster that bench has started can take faults");
    }
    String query = "aggregate?from=now-1m&to=now&bbox=" + run.mix().saved().getFirst().box().bbox();
    return new Faults(cluster, run.traffic(), api, settings, api.access().path(query));
  }

  private String stopMerging() throws IOException, InterruptedException {
    pause("slice", settings.time());
    Thread.sleep(settings.time());
    run.traffic().trouble();
    return "";
  }

  private void pause(String stage, Duration time) throws IOException, InterruptedException {
    String path = "/v1/drills/pause-merging?stage=%s&for=%dms".formatted(stage, time.toMillis());
    for (int node = 0; node < api.access().urls().size(); node++) {
      api.post(node, path);
    }
  }

  /** Folding stays stopped a little longer, while a query over everything counts the backlog. */
  private String backlog(Queries queries) throws IOException, InterruptedException {
    Duration stop = settings.time().plus(COUNTING);
    long releasedNanos = Clock.nanos() + stop.toNanos();
    pause("fold", stop);
    Thread.sleep(settings.time());
    run.traffic().trouble();
    long rows;
    try (InputStream reply = api.stream(0, api.access().path("aggregate"))) {
      rows = Json.MAPPER.readTree(reply).required("stats").required("rows_buffered").longValue();
    }
    Clock.sleepUntil(releasedNanos);
    run.traffic().trouble();
    Thread.sleep(AFTERMATH);
    return Lines.number((double) rows) + " rows unfolded, " + recovery(queries, releasedNanos);
  }

  private String crowd(Queries queries, boolean allCars) throws IOException, InterruptedException {
    run.crowd(allCars);
    long startNanos = Clock.nanos();
    Thread.sleep(settings.time());
    return recovery(queries, startNanos);
  }

  /** Every node's merge worker feeds one district, whose cells split while the nodes crash. */
  private String crashWorkers() throws IOException, InterruptedException {
    run.crowd(true);
    return run.meeting().leads() ? faults().crashEach() : "";
  }

  private static String recovery(Queries queries, long startNanos) {
    double seconds = Math.max(0, queries.lastSlowEndNanos() - startNanos) / 1e9;
    return "under 200 ms after " + Lines.number(seconds) + " s";
  }
}
