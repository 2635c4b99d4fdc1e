package io.gridfold.admission;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.Tuning;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * Bounds one kind of the large reads that take turns on a node's threads for them. Each token has a
 * {@link Line}, and those with reads in hand share the cores equally. Any thread may call, and a
 * race costs one sample.
 */
public final class LargeReads {
  private static final long LONGEST_SAMPLE_NANOS = SECONDS;
  private static final long REPORT_NANOS = 100 * MILLIS;
  private static final long LONGEST_GAP_NANOS = 500 * MILLIS;
  private static final int MOST = 2_048;
  private static final int SAMPLES = 32;

  private final LongSupplier clock;
  private final int cores;
  private final Map<Integer, Line> lines = new ConcurrentHashMap<>();

  /** Those with reads in hand. */
  private final List<Line> busy = new CopyOnWriteArrayList<>();

  public LargeReads(LongSupplier clock, int cores) {
    this.clock = clock;
    this.cores = cores;
  }

  /**
   * Whether a read that is past its deadline is still getting answers. Refusing it would waste
   * seconds of work, and its repeat would fare no better, so it may take as long again.
   */
  public static boolean isAdvancing(long deadlineNanos, long answeredAtNanos, long nowNanos) {
    return nowNanos - answeredAtNanos < LONGEST_GAP_NANOS
        && nowNanos - deadlineNanos < Tuning.REQUEST_NANOS;
  }

  public Line of(Asker asker) {
    return lines.computeIfAbsent(asker.token(), _ -> new Line());
  }

  /** How long all the reads in hand would keep the cores busy. */
  public long waitNanos() {
    long nanos = 0;
    for (Line line : busy) {
      nanos += line.waitNanos();
    }
    return nanos;
  }

  /** Whether some token's next read would be refused. */
  public boolean isFull() {
    return busy.stream().anyMatch(Line::isFull);
  }

  /**
   * One token's reads. It goes by the work in hand: their number times their mean cost, over its
   * share of the cores. A burst is taken whole. Past that, only as many are taken as keep the
   * threads busy, until none has been refused for a while.
   */
  public final class Line {
    private volatile int inHand;
    private volatile long meanCostNanos;
    private volatile long refusedAtNanos = clock.getAsLong() - Overload.CALM_NANOS;
    private volatile long othersFullAtNanos = refusedAtNanos;

    /** Takes a read, unless the line is full. {@link #release} must follow. */
    public boolean admit() {
      if (refuses()) {
        return false;
      }
      count(1);
      return true;
    }

    /** Counts time that was spent on a read. */
    public void charge(long nanos) {
      long mean = meanCostNanos;
      meanCostNanos = mean + Math.min(nanos, LONGEST_SAMPLE_NANOS) / SAMPLES;
    }

    /** Ends a read. One that was not searched says nothing of the cost. */
    public void release(boolean searched) {
      count(-1);
      if (searched) {
        long mean = meanCostNanos;
        meanCostNanos = mean - mean / SAMPLES;
      }
    }

    private synchronized void count(int more) {
      int before = inHand;
      inHand = before + more;
      if (before == 0) {
        busy.add(this);
      } else if (inHand == 0) {
        busy.remove(this);
      }
    }

    /** How long its reads in hand would keep all the cores busy. */
    public long waitNanos() {
      return inHand * meanCostNanos / cores;
    }

    /** Notes that the replicas have refused a large query. */
    public void onReplicaFull() {
      othersFullAtNanos = clock.getAsLong();
    }

    /** Whether to refuse a new query: the line is full, and passing one on has proved useless. */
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

    private boolean isFull() {
      return clock.getAsLong() - refusedAtNanos < Overload.CALM_NANOS
          ? isPast(2 * cores, 2 * QueryGate.TARGET_NANOS)
          : isPast(4 * cores, Overload.BURST_NANOS);
    }

    private boolean isPast(int few, long waitNanos) {
      long sharers = Math.max(1, busy.size());
      long count = inHand * sharers;
      return count >= MOST || (count >= few && waitNanos() * sharers > waitNanos);
    }
  }
}
