package io.gridfold.control.layer;

import io.gridfold.control.health.Traffic;
import io.gridfold.control.health.Traffic.Point;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.reading.Box;
import java.util.Arrays;

/** The time from which new tiles take over from old ones. Owned by the main loop. */
record TakeOver(Context context, Traffic traffic) {
  /** A live feed's rows may be out of order by more than the sample lasts. */
  private static final int LIVE_LEADS = 10;

  /**
   * Rows that are up to this late beside a live feed are a backlog. That ends sooner than a
   * hand-over pays, which would also copy all the live rows since then, and lose their hot index.
   */
  private static final long BACKLOG_MILLIS = 3_600_000;

  /**
   * For rows that come in time order or are live, just ahead of them, so that few must be handed
   * over. A backlog divides no closed tile. Otherwise their median, which halves the layer.
   */
  long millis(int dataset, Box span) {
    long[] times = times(dataset, span);
    int count = times.length;
    if (count < 4) {
      return span.untilMillis();
    }
    boolean advancing =
        quantile(times, count * 3 / 4, count, 0.3) > quantile(times, 0, count / 4, 0.7);
    if (advancing) {
      return quantile(times, count * 3 / 4, count, 0.8) + leadMillis();
    }
    long median = quantile(times, 0, count, 0.5);
    if (!isLive(dataset) || Math.abs(nowMillis() - median) > BACKLOG_MILLIS) {
      return median;
    }
    return span.untilMillis() == Box.FOREVER ? aheadMillis(dataset, span) : span.untilMillis();
  }

  private boolean isLive(int dataset) {
    long[] times = times(dataset, Box.ALL);
    long reachMillis = LIVE_LEADS * leadMillis();
    return Arrays.stream(times).filter(time -> Math.abs(nowMillis() - time) < reachMillis).count()
        > times.length / 32;
  }

  private long nowMillis() {
    return context.env().wallClock().millis();
  }

  /**
   * Just ahead of the newest rows, in whatever order they come. A few that lie in the future do not
   * count.
   */
  long aheadMillis(int dataset, Box span) {
    long[] times = times(dataset, span);
    return times.length == 0
        ? span.untilMillis()
        : Math.clamp(
                nowMillis(),
                quantile(times, 0, times.length, 0.8),
                Arrays.stream(times).max().orElseThrow())
            + leadMillis();
  }

  /** How far ahead of a feed new tiles begin. */
  long leadNanos() {
    return context.tuning().retileNanos() / 5;
  }

  private long leadMillis() {
    return leadNanos() / Tuning.MILLIS;
  }

  private long[] times(int dataset, Box span) {
    return traffic.points(dataset, 1_024).stream()
        .mapToLong(Point::timeMillis)
        .filter(time -> time >= span.fromMillis() && time < span.untilMillis())
        .toArray();
  }

  private static long quantile(long[] values, int from, int until, double share) {
    long[] sorted = Arrays.stream(values, from, until).sorted().toArray();
    return sorted[(int) (sorted.length * share)];
  }
}
