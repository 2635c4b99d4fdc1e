package io.gridfold.tile;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.HeapShare;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Says whether a node takes one more query of a class. It goes by the wait that the queries in hand
 * make: their number times their mean cost, over the cores.
 *
 * <p>A burst is taken whole, and costs only time, and so does a spell of slowness. A wait that
 * stays over the target is overload, as is one that far more queries than usual make grow faster
 * than the clock. Then whatever would exceed the target is refused, until an interval passes
 * without a refusal. Any thread may call, and a race costs one sample.
 */
public final class LoadShedder {
  private static final long INTERVAL_NANOS = 100 * MILLIS;

  /** A long wait that outlasts so many arrivals is no burst. */
  private static final int BURST_QUERIES = 12_000;

  /**
   * So many more come with each second, for a minute. A wait at a low rate is no flood, but a node
   * that is cold or catching up, and that passes.
   */
  private static final int USUAL_QUERIES = 1_000;

  private static final long LONGEST_NANOS = 60 * SECONDS;
  private static final long RECENT_NANOS = 10 * SECONDS;

  /**
   * @param few so many are always taken, since refusing them after a stall would gain little
   * @param most no more are ever taken, for their memory
   * @param targetNanos the wait under overload
   * @param burstNanos the longest wait in a burst
   * @param samples about how many queries the mean cost covers
   */
  record Limits(int few, int most, long targetNanos, long burstNanos, int samples) {
    static Limits small(int cores, long memoryBytes) {
      int most =
          Math.clamp(
              HeapShare.WAITING_SEARCHES.of(memoryBytes) / 8_192, 256, 1_024 * Math.max(4, cores));
      return new Limits(128, most, 10 * MILLIS, 2 * SECONDS, 256);
    }

    static Limits large(int cores) {
      return new Limits(4 * cores, 4_096, SECONDS, 2 * SECONDS, 32);
    }
  }

  private final LongSupplier clock;
  private final int cores;
  private final Limits limits;
  private final AtomicInteger inHand = new AtomicInteger();
  private volatile long meanCostNanos;

  /** All arrivals, each fading with the time constant {@link #RECENT_NANOS}. */
  private volatile double recentArrivals;

  private volatile long arrivedAtNanos;

  /** The arrivals since the wait was last short. */
  private final AtomicInteger lateArrivals = new AtomicInteger();

  /** The queries since then whose clients gave up. */
  private final AtomicInteger abandoned = new AtomicInteger();

  /** The queries in hand once a burst has had an interval to arrive, or 0 before that. */
  private volatile int burstCount;

  private volatile long lateSinceNanos;
  private volatile long burstAtNanos;
  private volatile long refusedAtNanos;
  private volatile long othersFullAtNanos;
  private volatile long othersBusyAtNanos;

  LoadShedder(LongSupplier clock, int cores, Limits limits) {
    this.clock = clock;
    this.cores = cores;
    this.limits = limits;
    refusedAtNanos = clock.getAsLong() - INTERVAL_NANOS;
    arrivedAtNanos = refusedAtNanos;
    othersFullAtNanos = refusedAtNanos;
    othersBusyAtNanos = refusedAtNanos;
  }

  /** Takes a query, unless the node is full. {@link #release} must follow. */
  public boolean admit() {
    long now = clock.getAsLong();
    double faded = Math.clamp((double) (now - arrivedAtNanos) / RECENT_NANOS, 0, 1);
    arrivedAtNanos = now;
    double recent = recentArrivals;
    recentArrivals = recent * (1 - faded) + 1;
    if (isFull()) {
      return false;
    }
    inHand.incrementAndGet();
    return true;
  }

  /** The same for one that is refused last: only past the limits of a burst, and behind many. */
  boolean admitFavoured() {
    int count = inHand.get();
    if (count >= 4 * limits.few && (count >= limits.most || waitNanos() > limits.burstNanos)) {
      return false;
    }
    inHand.incrementAndGet();
    return true;
  }

  /** Counts time that was spent on a query. */
  public void charge(long nanos) {
    long mean = meanCostNanos;
    meanCostNanos = mean + Math.min(nanos, limits.targetNanos) / limits.samples;
  }

  /** Ends a query. One that was not searched says nothing of the cost. */
  public void release(boolean searched) {
    inHand.decrementAndGet();
    if (searched) {
      long mean = meanCostNanos;
      meanCostNanos = mean - mean / limits.samples;
    }
  }

  /** Ends a query whose client has given up. Many such show that waiting is of no use. */
  public void releaseAbandoned() {
    release(false);
    abandoned.incrementAndGet();
  }

  /** How long a new query would wait for a core. */
  public long waitNanos() {
    return inHand.get() * meanCostNanos / cores;
  }

  /** Whether it has just refused a query. */
  public boolean isShedding() {
    return clock.getAsLong() - refusedAtNanos < INTERVAL_NANOS;
  }

  /** Whether the wait is long, and other replicas may have a far shorter one. */
  public boolean isWorthPassingOn() {
    return isWaitLong() && clock.getAsLong() - othersBusyAtNanos >= INTERVAL_NANOS;
  }

  /** Notes that no other replica would have begun such a query much sooner. */
  public void onNoBetterReplica() {
    if (isWaitLong()) {
      othersBusyAtNanos = clock.getAsLong();
    }
  }

  private boolean isWaitLong() {
    return waitNanos() > 4 * limits.targetNanos;
  }

  /** Notes that the replicas have refused such a query. */
  public void onReplicaFull() {
    othersFullAtNanos = clock.getAsLong();
  }

  /** Whether this node is full, and passing the query on has just proved useless. */
  public boolean isFullEverywhere() {
    return clock.getAsLong() - othersFullAtNanos < INTERVAL_NANOS && isFull();
  }

  private boolean isFull() {
    int count = inHand.get();
    long waitNanos = waitNanos();
    if (count < limits.few || (waitNanos <= limits.targetNanos && count < limits.most)) {
      if (lateArrivals.get() != 0) {
        lateArrivals.set(0);
      }
      return false;
    }
    long now = clock.getAsLong();
    boolean full =
        now - refusedAtNanos < INTERVAL_NANOS
            || count >= limits.most
            || waitNanos > limits.burstNanos
            || isLasting(count, now);
    if (full) {
      refusedAtNanos = now;
    }
    return full;
  }

  private boolean isLasting(int count, long now) {
    int arrivals = lateArrivals.incrementAndGet();
    if (arrivals == 1) {
      abandoned.set(0);
      lateSinceNanos = now;
      burstCount = 0;
    } else if (burstCount == 0 && now - lateSinceNanos >= INTERVAL_NANOS) {
      burstAtNanos = now;
      burstCount = count;
    } else if (burstCount > 0
        && count > 3 * limits.few
        && isFlood(count - burstCount, now - burstAtNanos)) {
      return true;
    }
    long lateNanos = now - lateSinceNanos;
    return abandoned.get() > limits.few
        || arrivals
            > BURST_QUERIES + (lateNanos > LONGEST_NANOS ? 0 : USUAL_QUERIES * lateNanos / SECONDS);
  }

  /**
   * Whether so many more in hand, after so long, are a flood. The wait also grows faster than the
   * clock when searches turn slow, but their number then grows no faster than they usually come, or
   * twice that while a peer passes its own on.
   */
  private boolean isFlood(int more, long nanos) {
    return nanos >= INTERVAL_NANOS
        && more * meanCostNanos / cores > nanos
        && more > 2 * recentArrivals * (double) nanos / RECENT_NANOS;
  }
}
