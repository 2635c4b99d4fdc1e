package io.gridfold.control;

import io.gridfold.env.Tuning;

/**
 * Tells when this node should hand the ledger's lead to another: every cut in a second was slow,
 * while other writers' chunks were synced quickly, so its own disk or network is the likely cause.
 * Where all are slow, an election would only stop the writes for seconds. In case the next leader
 * is no better, each hand-over makes it wait eight times as long. Owned by the main loop.
 */
final class SlowLeader {
  private static final long FIRST_TIMEOUT_NANOS = Tuning.SECONDS;
  private static final long MOST_TIMEOUT_NANOS = 3_600 * Tuning.SECONDS;
  private static final int LEAST_CUTS = 3;
  private static final int LEAST_CHUNKS = 10;
  private static final int QUICK_CUTS_TO_FORGIVE = 1_000;

  private final long slowNanos;
  private long timeoutNanos = FIRST_TIMEOUT_NANOS;

  /** The time that the cuts since the last quick one have taken, and their number. */
  private long spentNanos;

  private int slowCuts;
  private int quickCuts;

  /** The chunks that other writers have reported during those cuts, and the slow ones of them. */
  private int chunks;

  private int slowChunks;

  SlowLeader(Tuning tuning) {
    slowNanos = tuning.behindNanos() / 3 * 2;
  }

  void onChunkSynced(long tookNanos) {
    chunks++;
    slowChunks += tookNanos < slowNanos / 4 ? 0 : 1;
  }

  /** Takes the time from a proposal to its commit, and says whether to hand over now. */
  boolean shouldHandOver(long tookNanos) {
    if (tookNanos < slowNanos) {
      forget();
      timeoutNanos = ++quickCuts >= QUICK_CUTS_TO_FORGIVE ? FIRST_TIMEOUT_NANOS : timeoutNanos;
      return false;
    }
    spentNanos += tookNanos;
    if (++slowCuts < LEAST_CUTS || spentNanos < timeoutNanos || chunks < LEAST_CHUNKS) {
      return false;
    }
    // On machines that are short of cores, some chunks are quick by chance.
    boolean alone = slowChunks <= chunks / 10;
    forget();
    if (alone) {
      timeoutNanos = Math.min(8 * timeoutNanos, MOST_TIMEOUT_NANOS);
      quickCuts = 0;
    }
    return alone;
  }

  private void forget() {
    spentNanos = 0;
    slowCuts = 0;
    chunks = 0;
    slowChunks = 0;
  }
}
