package io.gridfold.admission;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.FadingMean;
import io.gridfold.env.TokenBucket;

/**
 * The one controller of writes. It says when a flow's next batch may leave a stream's writer, from
 * what the tiles report. Owned by the main loop.
 *
 * <p>The flow's <em>credit</em>, which may be on its way, is what the tiles applied in the last
 * span. So they are about a span behind at most, whatever their speed. Within that, batches are
 * spaced so that the {@linkplain WriteBudget#load load} settles at 1. Stopping and starting would
 * send rows in lumps, which queries then wait behind.
 */
public final class Throttle {
  /** A load that lasts for this long divides the rate a second time. */
  private static final double SETTLE_NANOS = SECONDS;

  /** A load counts as this at most, and as its inverse at least. */
  private static final double MOST_LOAD = 4;

  /** A fall begins this far above the flow's rate, so a moment's load holds nothing up. */
  private static final double HEADROOM = 1.2;

  private final long leastCreditBytes;
  private long spanNanos;
  private long spentBytes;

  /** All that was applied, which fades in spans of {@link #spanNanos}. */
  private final FadingMean appliedBytes = new FadingMean(1);

  private long fadedAtNanos;

  // Rates are in bytes a nanosecond.
  private final double leastRate;
  private final FadingMean sentRate = new FadingMean(600.0 * MILLIS);
  private double rate = Double.POSITIVE_INFINITY;

  /** The rate at which the load would be 1, as far as is known. */
  private double fullRate = Double.POSITIVE_INFINITY;

  private long bytesSinceLoad;
  private long loadAtNanos;

  /** Its tokens are nanoseconds. */
  private final TokenBucket time;

  /** It never falls below a credit, nor below so many bytes a second. */
  public Throttle(long leastCreditBytes, long leastBytesPerSecond, long spanNanos, long nowNanos) {
    this.leastCreditBytes = leastCreditBytes;
    this.spanNanos = spanNanos;
    leastRate = (double) leastBytesPerSecond / SECONDS;
    time = new TokenBucket(SECONDS, (double) spanNanos, nowNanos);
    fadedAtNanos = nowNanos;
    loadAtNanos = nowNanos;
  }

  public void setSpanNanos(long nanos) {
    spanNanos = nanos;
  }

  /** Whether so many bytes may go now. The credit covers any number while none of it is spent. */
  public boolean allows(long bytes, long nowNanos) {
    return !isPacing(nowNanos) && (spentBytes == 0 || spentBytes + bytes <= creditBytes(nowNanos));
  }

  /** Whether the load holds the next batch back. */
  public boolean isPacing(long nowNanos) {
    return !time.takeSaved(0, nowNanos);
  }

  /** The part of the credit that is on its way. */
  public double spentShare(long nowNanos) {
    return (double) spentBytes / creditBytes(nowNanos);
  }

  public void spend(long bytes, long nowNanos) {
    spentBytes += bytes;
    bytesSinceLoad += bytes;
    time.borrow((double) bytes / rate, nowNanos);
  }

  /**
   * Takes back bytes that were applied. Late ones earn less, or a lump that came back in one piece
   * would go round for ever, however long it took.
   */
  public void earn(long bytes, long tookNanos, long nowNanos) {
    fade(nowNanos);
    double share = (double) spanNanos / (double) Math.max(spanNanos, tookNanos);
    appliedBytes.set(appliedBytes.get() + share * (double) bytes);
    spentBytes -= bytes;
  }

  /** The load divides the rate at once, and goes on doing so for as long as it is not 1. */
  public void onLoad(double reported, long nowNanos) {
    // A longer gap is a stall, in which a low load says nothing of the rate.
    double nanos = (double) Math.min(nowNanos - loadAtNanos, 2 * spanNanos);
    if (nanos <= 0) {
      return;
    }
    sentRate.add((double) bytesSinceLoad / nanos, nanos);
    bytesSinceLoad = 0;
    loadAtNanos = nowNanos;
    double load = Math.clamp(reported, 1 / MOST_LOAD, MOST_LOAD);
    if (load > 1) {
      fullRate = Math.min(fullRate, HEADROOM * sentRate.get());
    }
    fullRate = Math.max(leastRate, fullRate / StrictMath.pow(load, nanos / SETTLE_NANOS));
    rate = Math.max(leastRate, fullRate / load);
  }

  private double creditBytes(long nowNanos) {
    fade(nowNanos);
    return Math.max((double) leastCreditBytes, appliedBytes.get());
  }

  private void fade(long nowNanos) {
    appliedBytes.add(0, (double) (nowNanos - fadedAtNanos) / (double) spanNanos);
    fadedAtNanos = nowNanos;
  }
}
