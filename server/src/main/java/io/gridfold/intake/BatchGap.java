package io.gridfold.intake;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.NodeInfo;

/**
 * How long a node that is busy with queries or rows gathers writes into one batch, and as the
 * leader, into one cut. Each batch and each cut costs messages, syncs and wake-ups whatever its
 * size, so fewer of them leave more of the cores to that work, for a later acknowledgement. Owned
 * by the main loop.
 */
public final class BatchGap {
  private static final long MOST_NANOS = 16 * Tuning.MILLIS;

  /**
   * The shares of the cores spent on that work between which the gap grows from nothing to most.
   */
  private static final double EASY_SHARE = 0.1;

  private static final double BUSY_SHARE = 0.25;

  /** Adding counts twice, since folding and sealing follow it. */
  private static final int ADDING_WEIGHT = 2;

  private static final double MEAN_NANOS = (double) Tuning.SECONDS;

  private final Context context;
  private double searching;
  private double adding;
  private long countedAtNanos;

  public BatchGap(Context context) {
    this.context = context;
    countedAtNanos = context.nowNanos();
  }

  /** Takes the time that searches, and adding rows to tiles, have taken since the last call. */
  public void onWork(long searchingNanos, long addingNanos) {
    int cores = context.map().node(context.self()) instanceof NodeInfo self ? self.cores() : 1;
    double kept = StrictMath.exp((double) (countedAtNanos - context.nowNanos()) / MEAN_NANOS);
    searching = kept * searching + (double) searchingNanos / MEAN_NANOS / Math.max(1, cores);
    adding = kept * adding + (double) addingNanos / MEAN_NANOS / Math.max(1, cores);
    countedAtNanos = context.nowNanos();
  }

  /** Whether searches have lately taken a share of the cores that is worth the name. */
  public boolean isSearching() {
    return searching > EASY_SHARE / 100;
  }

  /** The gap, which is never under the one that the cluster's size calls for. */
  public long nanos(long leastNanos) {
    double share = searching + ADDING_WEIGHT * adding;
    double busy = Math.min(1, (share - EASY_SHARE) / (BUSY_SHARE - EASY_SHARE));
    return Math.max(leastNanos, (long) (busy * MOST_NANOS));
  }
}
