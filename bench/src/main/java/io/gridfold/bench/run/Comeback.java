package io.gridfold.bench.run;

import static java.util.stream.Collectors.joining;

import io.gridfold.bench.http.Api;
import io.gridfold.bench.load.Background;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Times a node that has just been started or resumed, and gives it its share of the load again. Any
 * thread may use it.
 */
public final class Comeback {
  private static final Duration LOOK = Duration.ofMillis(100);

  /** What a node does from some moment on. */
  public enum Stage {
    LISTENS,
    /** It answers a query, if only by passing it on. */
    ANSWERS,
    READY;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final long startNanos = Clock.nanos();
  private final int node;
  private final Map<Stage, Double> seconds = new ConcurrentHashMap<>();
  private final List<Background> watchers;

  /** The node gets requests from {@code backAt} on. {@code query} is the path of a small one. */
  Comeback(int node, Traffic traffic, Api api, String query, Stage backAt) {
    this.node = node;
    var paths = Map.of(Stage.LISTENS, "/healthz", Stage.ANSWERS, query, Stage.READY, "/readyz");
    traffic.trouble();
    watchers =
        paths.entrySet().stream()
            .map(stage ->
                new Background(
                    "comeback",
                    () -> {
                      while (api.look(node, stage.getValue()).isEmpty()) {
                        Thread.sleep(LOOK);
                      }
                      if (stage.getKey().compareTo(backAt) >= 0
                          && traffic.balancer().isAway(node)) {
                        traffic.balancer().bringBack(node);
                      }
                      traffic.trouble();
                      seconds.put(stage.getKey(), Clock.secondsSince(startNanos));
                    }))
            .toList();
  }

  int node() {
    return node;
  }

  OptionalDouble secondsUntil(Stage stage) {
    return seconds.get(stage) instanceof Double it ? OptionalDouble.of(it) : OptionalDouble.empty();
  }

  void stop() throws InterruptedException {
    for (Background watcher : watchers) {
      watcher.stop();
    }
  }

  @Override
  public String toString() {
    return Stream.of(Stage.values())
        .map(stage ->
            stage
                + (seconds.get(stage) instanceof Double it
                    ? " " + Lines.number(it) + " s"
                    : " NOT YET"))
        .collect(joining(", "));
  }
}
