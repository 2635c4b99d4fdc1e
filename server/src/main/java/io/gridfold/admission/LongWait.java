package io.gridfold.admission;

import static io.gridfold.admission.LoadShedder.INTERVAL_NANOS;
import static io.gridfold.env.Tuning.SECONDS;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tells overload from a burst while the wait is long, but still within what a burst may cause. Any
 * thread may call, and a race costs one sample.
 */
final class LongWait {
  /** A long wait that outlasts so many arrivals is no burst. */
  private static final int BURST_QUERIES = 12_000;

  /**
   * So many more come with each second, for a minute. A wait at a low rate is no flood, but a node
   * that is cold or catching up, and that passes.
   */
  private static final int USUAL_QUERIES = 1_000;

  private static final long LONGEST_NANOS = 60 * SECONDS;
  private static final long RECENT_NANOS = 10 * SECONDS;

  /** All arrivals, each fading with the time constant {@link #RECENT_NANOS}. */
  private volatile double recentArrivals;

  private volatile long arrivedAtNanos;

  /** The arrivals since the wait was last short. */
  private final AtomicInteger lateArrivals = new AtomicInteger();

  private volatile long lateSinceNanos;

  /** The queries in hand once a burst has had an interval to arrive, or 0 before that. */
  private volatile int burstCount;

  private volatile long burstAtNanos;

  LongWait(long nowNanos) {
    arrivedAtNanos = nowNanos;
    lateSinceNanos = nowNanos;
  }

  /** Notes a query that finds so many in hand, and the wait long or not. */
  void onArrival(boolean late, int inHand, long nowNanos) {
    double faded = Math.clamp((double) (nowNanos - arrivedAtNanos) / RECENT_NANOS, 0, 1);
    arrivedAtNanos = nowNanos;
    double recent = recentArrivals;
    recentArrivals = recent * (1 - faded) + 1;
    if (!late) {
      lateArrivals.lazySet(0);
    } else if (lateArrivals.incrementAndGet() == 1) {
      lateSinceNanos = nowNanos;
      burstCount = 0;
    } else if (burstCount == 0 && nowNanos - lateSinceNanos >= INTERVAL_NANOS) {
      burstAtNanos = nowNanos;
      burstCount = inHand;
    }
  }

  /** A few connections keep the wait from growing, while their backlog grows in the client. */
  boolean isLasting(long nowNanos) {
    long lateNanos = nowNanos - lateSinceNanos;
    return lateArrivals.get()
        > BURST_QUERIES + (lateNanos > LONGEST_NANOS ? 0 : USUAL_QUERIES * lateNanos / SECONDS);
  }

  /**
   * Whether far more queries than usual make the wait grow faster than the clock. It does so too
   * when searches turn slow, but their number then grows no faster than they usually come, or twice
   * that while a peer passes its own on.
   */
  boolean isFlood(int inHand, long waitNanosEach, long nowNanos) {
    int more = inHand - burstCount;
    long nanos = nowNanos - burstAtNanos;
    return lateArrivals.get() > 0
        && burstCount > 0
        && nanos >= INTERVAL_NANOS
        && more * waitNanosEach > nanos
        && more > 2 * recentArrivals * (double) nanos / RECENT_NANOS;
  }
}
