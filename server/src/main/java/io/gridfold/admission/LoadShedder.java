package io.gridfold.admission;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.HeapShare;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Says whether a node takes one more query of a class. It goes by the work in hand: the queries'
 * number times their mean cost, over the cores. That is what the next would wait. The wait that
 * queries have had would show a flood only seconds later.
 *
 * <p>A burst of up to two seconds of work is taken whole, and costs only time. More is overload,
 * and so is a {@link LongWait} that lasts or that a flood makes. Then whatever would wait longer
 * than the target is refused, until an interval passes without a refusal. Any thread may call, and
 * a race costs one sample.
 */
public final class LoadShedder {
  static final long INTERVAL_NANOS = 100 * MILLIS;
  private static final long BURST_NANOS = 2 * SECONDS;

  /**
   * How many queries of one class a node takes.
   *
   * @param few so many are always taken, since refusing them after a stall would gain little
   * @param most no more are ever taken, for their memory
   * @param targetNanos the wait under overload
   * @param samples about how many queries the mean cost covers
   */
  public record Limits(int few, int most, long targetNanos, int samples) {
    public static Limits small(int cores, long memoryBytes) {
      int most =
          Math.clamp(
              HeapShare.WAITING_SEARCHES.of(memoryBytes) / 8_192, 256, 1_024 * Math.max(4, cores));
      return new Limits(128, most, 10 * MILLIS, 256);
    }

    public static Limits large(int cores) {
      return new Limits(4 * cores, 4_096, SECONDS, 32);
    }
  }

  private final LongSupplier clock;
  private final int cores;
  private final Limits limits;
  private final AtomicInteger inHand = new AtomicInteger();
  private volatile long meanCostNanos;
  private final LongWait longWait;

  /** The queries whose clients gave up, since the wait was last short. */
  private final AtomicInteger abandoned = new AtomicInteger();

  /** The new queries that were refused since then, less the old ones that were dropped. */
  private final AtomicInteger mayDrop = new AtomicInteger();

  private volatile long refusedAtNanos;
  private volatile long othersFullAtNanos;
  private volatile long othersBusyAtNanos;

  public LoadShedder(LongSupplier clock, int cores, Limits limits) {
    this.clock = clock;
    this.cores = cores;
    this.limits = limits;
    longWait = new LongWait(clock.getAsLong());
    refusedAtNanos = clock.getAsLong() - INTERVAL_NANOS;
    othersFullAtNanos = refusedAtNanos;
    othersBusyAtNanos = refusedAtNanos;
  }

  /** Takes a query, unless the node is full. {@link #release} must follow. */
  public boolean admit() {
    int count = inHand.get();
    longWait.onArrival(count >= limits.few && isWaitLong(), count, clock.getAsLong());
    if (isFull()) {
      return false;
    }
    inHand.incrementAndGet();
    return true;
  }

  /** The same for one that is refused last: only past the limits of a burst, and behind many. */
  public boolean admitFavoured() {
    int count = inHand.get();
    if (count >= 4 * limits.few && (count >= limits.most || waitNanos() > BURST_NANOS)) {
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

  /**
   * Whether the query whose turn has come should be refused after all. One is for each new one that
   * was, so a lasting flood soon has prompt answers, and a single burst keeps most of its own.
   */
  public boolean dropsOldest() {
    return inHand.get() > limits.few
        && isWaitLong()
        && isShedding()
        && clock.getAsLong() - othersFullAtNanos < INTERVAL_NANOS
        && mayDrop.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
  }

  private boolean isFull() {
    int count = inHand.get();
    long waitNanos = waitNanos();
    if (count < limits.few || (waitNanos <= limits.targetNanos && count < limits.most)) {
      abandoned.lazySet(0);
      mayDrop.lazySet(0);
      return false;
    }
    long nowNanos = clock.getAsLong();
    boolean full =
        isShedding()
            || count >= limits.most
            || waitNanos > BURST_NANOS
            || abandoned.get() > limits.few
            || longWait.isLasting(nowNanos)
            || (count > 3 * limits.few && longWait.isFlood(count, meanCostNanos / cores, nowNanos));
    if (full) {
      refusedAtNanos = nowNanos;
      mayDrop.incrementAndGet();
    }
    return full;
  }
}
