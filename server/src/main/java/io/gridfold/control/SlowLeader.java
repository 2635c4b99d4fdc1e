package io.gridfold.control;

import io.gridfold.env.Tuning;

/**
 * Tells when this node should hand the ledger's lead to another: every cut in a second was slow,
 * while chunks were synced quickly, so its own disk or network is the likely cause. Where all are
 * slow, an election would only stop the writes for seconds. In case the next leader is no better,
 * each hand-over makes it wait eight times as long. Owned by the main loop.
 */
final class SlowLeader {
  private static final long FIRST_PATIENCE_NANOS = Tuning.SECONDS;
  private static final long MOST_PATIENCE_NANOS = 3_600 * Tuning.SECONDS;
  private static final int LEAST_CUTS = 3;
  private static final int QUICK_CUTS_TO_FORGIVE = 1_000;

  private final long slowNanos;
  private long patienceNanos = FIRST_PATIENCE_NANOS;

  /** The time that the cuts since the last quick one have taken, and their number. */
  private long spentNanos;

  private int slowCuts;
  private int quickCuts;

  /** Positive if over a third of the chunks that were reported during those cuts were quick. */
  private int quickChunks;

  SlowLeader(Tuning tuning) {
    slowNanos = tuning.behindNanos() / 3 * 2;
  }

  void onChunkSynced(long tookNanos) {
    quickChunks += tookNanos < slowNanos / 2 ? 2 : -1;
  }

  /** Takes the time from a proposal to its commit, and says whether to hand over now. */
  boolean shouldHandOver(long tookNanos) {
    if (tookNanos < slowNanos) {
      spentNanos = 0;
      slowCuts = 0;
      quickChunks = 0;
      patienceNanos = ++quickCuts >= QUICK_CUTS_TO_FORGIVE ? FIRST_PATIENCE_NANOS : patienceNanos;
      return false;
    }
    spentNanos += tookNanos;
    if (++slowCuts < LEAST_CUTS || spentNanos < patienceNanos) {
      return false;
    }
    boolean alone = quickChunks > 0;
    spentNanos = 0;
    slowCuts = 0;
    quickChunks = 0;
    if (alone) {
      patienceNanos = Math.min(8 * patienceNanos, MOST_PATIENCE_NANOS);
      quickCuts = 0;
    }
    return alone;
  }
}
