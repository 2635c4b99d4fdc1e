package io.gridfold.bench.run;

import io.gridfold.bench.cluster.LocalCluster;
import io.gridfold.bench.http.Api;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Queries;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the name of a drill into steps: something happens while the usual load goes on. */
public final class Drills {
  private static final Duration AFTERMATH = Duration.ofSeconds(15);
  private static final int MOST_VICTIMS = 5;

  /** The drills, which the command line names in kebab case. */
  public enum Drill {
    KILL,
    PAUSE,
    EMPTY,
    MERGE_STOP,
    BACKLOG,
    DASHBOARDS,
    HUGE_QUERY,
    EXPORT,
    BACKFILL,
    WATCH,
    CROWD;

    public boolean needsLocalCluster() {
      return this == KILL || this == PAUSE || this == EMPTY;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /**
   * The drills' sizes.
   *
   * @param time how long merging stops, or another user is busy
   * @param downTime how long a node stays killed or paused
   */
  public record Settings(Duration time, Duration downTime, int watches, Duration watchStep) {}

  private final Run run;
  private final Api api;
  private final @Nullable LocalCluster cluster;
  private final Settings settings;
  private final Step usual;

  /** The drills run at the rates of {@code usual}. */
  public Drills(Run run, Api api, @Nullable LocalCluster cluster, Settings settings, Step usual) {
    this.run = run;
    this.api = api;
    this.cluster = cluster;
    this.settings = settings;
    this.usual = usual;
  }

  public List<Step> steps(Drill drill) {
    var neighbours = new Neighbours(run, api, settings.time());
    return switch (drill) {
      case KILL -> eachNode(drill, node -> _ -> faults().kill(node, false));
      case EMPTY -> eachNode(drill, node -> _ -> faults().kill(node, true));
      case PAUSE -> eachNode(drill, node -> _ -> faults().pause(node));
      case MERGE_STOP -> led(drill, _ -> pauseMerging("slice"));
      case BACKLOG -> led(drill, this::backlog);
      case DASHBOARDS -> led(drill, neighbours::dashboards);
      case HUGE_QUERY -> led(drill, _ -> neighbours.hugeQueries());
      case EXPORT -> led(drill, _ -> neighbours.export());
      case WATCH -> led(drill, _ -> neighbours.watch(settings.watches(), settings.watchStep()));
      case BACKFILL -> List.of(step("backfill", _ -> neighbours.backfill()));
      case CROWD ->
          List.of(step("crowd", this::crowd), step("crowded", Step.Event.waiting(settings.time())));
    };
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
    return new Faults(cluster, run.traffic(), api, settings.downTime());
  }

  private String pauseMerging(String stage) throws IOException, InterruptedException {
    String path =
        "/v1/drills/pause-merging?stage=%s&for=%dms".formatted(stage, settings.time().toMillis());
    for (int node = 0; node < api.access().urls().size(); node++) {
      api.post(node, path);
    }
    Thread.sleep(settings.time());
    run.traffic().trouble();
    return "";
  }

  private String backlog(Queries queries) throws IOException, InterruptedException {
    pauseMerging("fold");
    long releasedNanos = Clock.nanos();
    Thread.sleep(AFTERMATH);
    double rows = usual.readingsPerSecond() * (double) settings.time().toMillis() / 1e3;
    return Lines.number(rows) + " rows held, " + recovery(queries, releasedNanos);
  }

  private String crowd(Queries queries) throws IOException, InterruptedException {
    run.crowd();
    long startNanos = Clock.nanos();
    Thread.sleep(settings.time());
    return recovery(queries, startNanos);
  }

  private static String recovery(Queries queries, long startNanos) {
    double seconds = Math.max(0, queries.lastSlowEndNanos() - startNanos) / 1e9;
    return "under 200 ms after " + Lines.number(seconds) + " s";
  }
}
