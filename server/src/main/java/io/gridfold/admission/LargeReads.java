package io.gridfold.admission;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.Tuning;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Bounds one kind of the large reads that take turns on a node's threads for them. It goes by the
 * work in hand: their number times their mean cost, over the cores. A burst is taken whole. Past
 * that, only as many are taken as keep the threads busy, until none has been refused for a while.
 * Any thread may call, and a race costs one sample.
 */
public final class LargeReads {
  private static final long LONGEST_SAMPLE_NANOS = SECONDS;
  private static final long REPORT_NANOS = 100 * MILLIS;
  private static final long LONGEST_GAP_NANOS = 500 * MILLIS;
  private static final int MOST = 2_048;
  private static final int SAMPLES = 32;

  private final LongSupplier clock;
  private final int cores;
  private final AtomicInteger inHand = new AtomicInteger();
  private volatile long meanCostNanos;
  private volatile long refusedAtNanos;
  private volatile long othersFullAtNanos;

  public LargeReads(LongSupplier clock, int cores) {
    this.clock = clock;
    this.cores = cores;
    refusedAtNanos = clock.getAsLong() - Overload.CALM_NANOS;
    othersFullAtNanos = refusedAtNanos;
  }

  /**
   * Whether a read that is past its deadline is still getting answers. Refusing it would waste
   * seconds of work, and its repeat would fare no better, so it may take as long again.
   */
  public static boolean isAdvancing(long deadlineNanos, long answeredAtNanos, long nowNanos) {
    return nowNanos - answeredAtNanos < LONGEST_GAP_NANOS
        && nowNanos - deadlineNanos < Tuning.REQUEST_NANOS;
  }

  /** Takes a read, unless the node is full. {@link #release} must follow. */
  public boolean admit() {
    if (refuses()) {
      return false;
    }
    inHand.incrementAndGet();
    return true;
  }

  /** Counts time that was spent on a read. */
  public void charge(long nanos) {
    long mean = meanCostNanos;
    meanCostNanos = mean + Math.min(nanos, LONGEST_SAMPLE_NANOS) / SAMPLES;
  }

  /** Ends a read. One that was not searched says nothing of the cost. */
  public void release(boolean searched) {
    inHand.decrementAndGet();
    if (searched) {
      long mean = meanCostNanos;
      meanCostNanos = mean - mean / SAMPLES;
    }
  }

  /** How long a new read would wait for a core. */
  public long waitNanos() {
    return inHand.get() * meanCostNanos / cores;
  }

  /** Whether it has lately refused one. */
  public boolean isOverloaded() {
    return clock.getAsLong() - refusedAtNanos < Overload.CALM_NANOS;
  }

  public boolean isFull() {
    return isOverloaded()
        ? isPast(2 * cores, 2 * QueryGate.TARGET_NANOS)
        : isPast(4 * cores, Overload.BURST_NANOS);
  }

  /** Notes that the replicas have refused a large query. */
  public void onReplicaFull() {
    othersFullAtNanos = clock.getAsLong();
  }

  /** Whether to refuse a new query: this node is full, and passing one on has proved useless. */
  public boolean refusesUnasked() {
    return clock.getAsLong() - othersFullAtNanos < REPORT_NANOS && refuses();
  }

  private boolean refuses() {
    boolean full = isFull();
    if (full) {
      refusedAtNanos = clock.getAsLong();
    }
    return full;
  }

  private boolean isPast(int few, long waitNanos) {
    int count = inHand.get();
    return count >= MOST || (count >= few && waitNanos() > waitNanos);
  }
}
