package io.gridfold.bench.run;

import io.gridfold.bench.cluster.Monitor;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.load.Traffic;
import io.gridfold.bench.run.Intervals.Interval;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * This load machine's latencies and the cluster's state, every few seconds. The listener gets each
 * moment once its slowest query must have ended. The intervals' listener owns it until it is
 * stopped.
 */
public final class Timeline {
  private static final List<String> SHOWN =
      List.of(
          "lag_p99_ms",
          "cores",
          "old_hours_cores",
          "max_anon_mib",
          "buffer_mib",
          "folders_mib",
          "tiles");

  /** A query's time-out starts only when the generator has got to it. */
  private static final long SLACK_NANOS = 500_000_000;

  /**
   * The interval that ended {@code atSeconds} after the timeline began.
   *
   * @param refusals the times of the queries that got 429, which are among the {@code misses}
   * @param oldestWriteSeconds how long a write had been waiting at its end
   */
  public record Moment(
      double atSeconds,
      double seconds,
      double rowsPerSecond,
      Tally.Spread queries,
      Tally.Spread newBoxes,
      Tally.Spread savedBoxes,
      long good,
      long misses,
      Tally.Spread refusals,
      Tally.Spread acks,
      long refusedWrites,
      double oldestWriteSeconds,
      Map<String, Double> cluster) {
    public String line() {
      var shown = new LinkedHashMap<>(cluster);
      shown.keySet().retainAll(SHOWN);
      return "%5.0f s: %s q/s, %s good, %s, %d missed%s%s; %s rows/s ack %s, %d refused, oldest %s s; %s"
          .formatted(
              atSeconds,
              Lines.number((double) queries.count() / seconds),
              Lines.number((double) good / seconds),
              Lines.spread(queries),
              misses,
              Lines.refusals(refusals),
              Lines.boxes(newBoxes, savedBoxes),
              Lines.number(rowsPerSecond),
              Lines.spread(acks),
              refusedWrites,
              Lines.number(Math.rint(oldestWriteSeconds * 10) / 10),
              Lines.figures(shown));
    }
  }

  private final long startNanos = Clock.nanos();
  private final Deque<Interval> untold = new ArrayDeque<>();
  private final List<Moment> moments = new ArrayList<>();
  private final Consumer<Moment> listener;
  private final Intervals intervals;

  /** A timeline with an interval of zero stays empty. */
  public Timeline(Traffic traffic, Monitor monitor, Duration every, Consumer<Moment> listener) {
    this.listener = listener;
    this.intervals =
        new Intervals(
            traffic,
            monitor,
            every,
            interval -> {
              untold.add(interval);
              tellUntil(interval.endNanos() - traffic.patience().query().toNanos() - SLACK_NANOS);
            });
  }

  private void tellUntil(long nanos) {
    while (!untold.isEmpty() && untold.getFirst().endNanos() <= nanos) {
      Interval interval = untold.removeFirst();
      Tally tally = interval.tally();
      moments.add(
          new Moment(
              (interval.endNanos() - startNanos) / 1e9,
              interval.seconds(),
              tally.count(Tally.ROWS) / interval.seconds(),
              tally.spread(Tally.QUERIES),
              tally.spread(Tally.NEW_BOXES),
              tally.spread(Tally.SAVED_BOXES),
              tally.count(Tally.GOOD),
              tally.count(Tally.MISSES),
              tally.spread(Tally.REFUSALS),
              tally.spread(Tally.ACKS),
              tally.count(Tally.REFUSED_WRITES),
              interval.oldestWrite().toMillis() / 1e3,
              interval.cluster()));
      listener.accept(moments.getLast());
    }
  }

  /** Ends the last interval, whose requests may still be under way. */
  void end() {
    intervals.end();
  }

  public List<Moment> stop() throws InterruptedException {
    intervals.finish();
    tellUntil(Long.MAX_VALUE);
    return moments;
  }
}
