package io.gridfold.admission;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.FadingMean;
import io.gridfold.env.TokenBucket;

/**
 * Spreads one flow's batches over time. The rate falls quickly while its tiles' nodes ask for that,
 * and otherwise rises slowly without bound. It settles where they ask a sixth of the time. Stopping
 * and starting would send rows in lumps, which queries then wait behind. Owned by the main loop.
 */
public final class FlowPace {
  // The rate changes by a factor of e in these times.
  private static final double FALL_NANOS = 600.0 * MILLIS;
  private static final double RISE_NANOS = 5 * FALL_NANOS;

  /** The fall begins this far above the flow's rate, so a moment's asking holds nothing up. */
  private static final double HEADROOM = 1.5;

  // Rates are in bytes a nanosecond.
  private final double leastRate;
  private final FadingMean recentRate = new FadingMean(FALL_NANOS);
  private double rate = Double.POSITIVE_INFINITY;

  /** Its tokens are nanoseconds. */
  private final TokenBucket time;

  private long newBytes;
  private long adjustedAtNanos;

  /** A burst may use the time that was left unused before it, up to {@code savedNanos}. */
  public FlowPace(long leastBytesPerSecond, long savedNanos, long nowNanos) {
    leastRate = (double) leastBytesPerSecond / SECONDS;
    time = new TokenBucket(SECONDS, (double) savedNanos, nowNanos);
    adjustedAtNanos = nowNanos;
  }

  public boolean allowsMore(long nowNanos) {
    return time.takeSaved(0, nowNanos);
  }

  public void spend(long bytes, long nowNanos) {
    newBytes += bytes;
    time.borrow((double) bytes / rate, nowNanos);
  }

  public void adjust(boolean slower, long nowNanos) {
    double nanos = (double) (nowNanos - adjustedAtNanos);
    if (nanos <= 0) {
      return;
    }
    recentRate.add((double) newBytes / nanos, nanos);
    newBytes = 0;
    adjustedAtNanos = nowNanos;
    double from = slower ? Math.min(rate, HEADROOM * recentRate.get()) : rate;
    rate = Math.max(leastRate, from * StrictMath.exp(nanos / (slower ? -FALL_NANOS : RISE_NANOS)));
  }
}
