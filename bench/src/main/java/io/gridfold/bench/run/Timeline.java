package io.gridfold.bench.run;

import io.gridfold.bench.cluster.Monitor;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.load.Traffic;
import io.gridfold.bench.run.Intervals.Interval;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Prints this load machine's latencies and the cluster's state every few seconds. A line comes once
 * its slowest query must have ended. Its own thread owns it until it is stopped.
 */
public final class Timeline {
  private static final List<String> SHOWN =
      List.of("lag_p99_ms", "cores", "max_anon_mib", "buffer_mib", "folders_mib", "tiles");

  /** The interval that ended {@code atSeconds} after the timeline began. */
  public record Moment(
      double atSeconds,
      double rowsPerSecond,
      Tally.Spread queries,
      Tally.Spread newBoxes,
      Tally.Spread savedBoxes,
      long misses,
      Tally.Spread acks,
      Map<String, Double> cluster) {}

  private final long startNanos = Clock.nanos();
  private final Deque<Interval> unprinted = new ArrayDeque<>();
  private final List<Moment> moments = new ArrayList<>();
  private final PrintWriter out;
  private final Intervals intervals;

  /** A timeline with an interval of zero stays empty. */
  public Timeline(Traffic traffic, Monitor monitor, Duration every, PrintWriter out) {
    this.out = out;
    this.intervals =
        new Intervals(
            traffic,
            monitor,
            every,
            interval -> {
              unprinted.add(interval);
              printUntil(interval.endNanos() - traffic.patience().query().toNanos());
            });
  }

  private void printUntil(long nanos) {
    while (!unprinted.isEmpty() && unprinted.getFirst().endNanos() <= nanos) {
      Interval interval = unprinted.removeFirst();
      var moment =
          new Moment(
              (interval.endNanos() - startNanos) / 1e9,
              interval.tally().count(Tally.ROWS) / interval.seconds(),
              interval.tally().spread(Tally.QUERIES),
              interval.tally().spread(Tally.NEW_BOXES),
              interval.tally().spread(Tally.SAVED_BOXES),
              interval.tally().count(Tally.MISSES),
              interval.tally().spread(Tally.ACKS),
              interval.cluster());
      moments.add(moment);
      var shown = new LinkedHashMap<>(moment.cluster());
      shown.keySet().retainAll(SHOWN);
      out.printf(
          "%5.0f s: %s q/s %s, %d missed%s; %s rows/s ack %s; %s%n",
          moment.atSeconds(),
          Lines.number(moment.queries().count() / interval.seconds()),
          Lines.spread(moment.queries()),
          moment.misses(),
          Lines.boxes(moment.newBoxes(), moment.savedBoxes()),
          Lines.number(moment.rowsPerSecond()),
          Lines.spread(moment.acks()),
          Lines.figures(shown));
    }
  }

  public List<Moment> stop() throws InterruptedException {
    intervals.finish();
    printUntil(Long.MAX_VALUE);
    return moments;
  }
}
