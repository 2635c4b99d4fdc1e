package io.gridfold.admission;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Bounds the large reads that take turns on a node's threads for them. It goes by the work in hand:
 * their number times their mean cost, over the cores. Any thread may call, and a race costs one
 * sample.
 */
public final class LargeReads {
  private static final long MOST_WAIT_NANOS = 2 * SECONDS;
  private static final long LONGEST_SAMPLE_NANOS = SECONDS;
  private static final long REPORT_NANOS = 100 * MILLIS;
  private static final int FEW_A_CORE = 4;
  private static final int MOST = 4_096;
  private static final int SAMPLES = 32;

  private final LongSupplier clock;
  private final int cores;
  private final AtomicInteger inHand = new AtomicInteger();
  private volatile long meanCostNanos;
  private volatile long othersFullAtNanos;

  public LargeReads(LongSupplier clock, int cores) {
    this.clock = clock;
    this.cores = cores;
    othersFullAtNanos = clock.getAsLong() - REPORT_NANOS;
  }

  /**
   * Takes a read, unless the node is full. {@link #release} must follow.
   *
   * @param favoured whether it is refused last
   */
  public boolean admit(boolean favoured) {
    if (favoured ? isPast(4 * FEW_A_CORE, 3 * MOST_WAIT_NANOS / 2) : isFull()) {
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

  public boolean isFull() {
    return isPast(FEW_A_CORE, MOST_WAIT_NANOS);
  }

  /** Notes that the replicas have refused a large query. */
  public void onReplicaFull() {
    othersFullAtNanos = clock.getAsLong();
  }

  /** Whether this node is full, and passing a large query on has just proved useless. */
  public boolean isFullEverywhere() {
    return clock.getAsLong() - othersFullAtNanos < REPORT_NANOS && isFull();
  }

  private boolean isPast(int fewACore, long waitNanos) {
    int count = inHand.get();
    return count >= MOST || (count >= fewACore * cores && waitNanos() > waitNanos);
  }
}
