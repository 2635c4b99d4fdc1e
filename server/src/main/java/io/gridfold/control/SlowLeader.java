package io.gridfold.control;

import io.gridfold.env.Tuning;
import java.util.ArrayDeque;

/**
 * Tells when this node should hand the ledger's lead to another: every cut in a second was slow,
 * and took four times as long as other writers' chunks, which also need one round trip and one
 * sync. So its own disk or network is the likely cause. Where all are slow, an election would only
 * stop the writes for seconds. In case the next leader is no better, each hand-over makes it wait
 * eight times as long. Owned by the main loop.
 */
final class SlowLeader {
  private static final long FIRST_TIMEOUT_NANOS = Tuning.SECONDS;
  private static final long MOST_TIMEOUT_NANOS = 3_600 * Tuning.SECONDS;
  private static final int LEAST_CUTS = 3;
  private static final int LEAST_CHUNKS = 10;
  private static final int MOST_CHUNKS = 1_000;
  private static final int CUTS_TO_FORGIVE = 1_000;

  private final Tuning tuning;
  private long timeoutNanos = FIRST_TIMEOUT_NANOS;
  private long soundCuts;

  /** The time that the cuts since the last quick one have taken, and their number. */
  private long spentNanos;

  private int slowCuts;

  private long quickestNanos = Long.MAX_VALUE;

  /** The times of the chunks that other writers have reported during those cuts. */
  private final ArrayDeque<Long> chunkNanos = new ArrayDeque<>();

  SlowLeader(Tuning tuning) {
    this.tuning = tuning;
  }

  /** Whether a round trip is too long for a leader's, beside one that another node has made. */
  static boolean isFarSlower(long nanos, long othersNanos, Tuning tuning) {
    return nanos >= tuning.behindNanos() / 3 * 2 && nanos > 4 * othersNanos;
  }

  void onChunkSynced(long tookNanos) {
    chunkNanos.add(tookNanos);
    if (chunkNanos.size() > MOST_CHUNKS) {
      chunkNanos.remove();
    }
  }

  /** Takes the time from a proposal to its commit, and says whether to hand over now. */
  boolean shouldHandOver(long tookNanos) {
    if (!isFarSlower(tookNanos, 0, tuning)) {
      forgive(1);
      return false;
    }
    spentNanos += tookNanos;
    quickestNanos = Math.min(quickestNanos, tookNanos);
    slowCuts++;
    if (chunkNanos.size() < LEAST_CHUNKS) {
      return false;
    }
    // On machines that are short of cores, some chunks are quick by chance.
    long slowChunks =
        chunkNanos.stream().filter(nanos -> !isFarSlower(quickestNanos, nanos, tuning)).count();
    if (slowChunks > chunkNanos.size() / 10) {
      forgive(slowCuts);
      return false;
    }
    if (slowCuts < LEAST_CUTS || spentNanos < timeoutNanos) {
      return false;
    }
    forget();
    timeoutNanos = Math.min(8 * timeoutNanos, MOST_TIMEOUT_NANOS);
    soundCuts = 0;
    return true;
  }

  /** Takes cuts that were quick, or as quick as the cluster allows. */
  private void forgive(int cuts) {
    soundCuts += cuts;
    timeoutNanos = soundCuts >= CUTS_TO_FORGIVE ? FIRST_TIMEOUT_NANOS : timeoutNanos;
    forget();
  }

  private void forget() {
    spentNanos = 0;
    slowCuts = 0;
    quickestNanos = Long.MAX_VALUE;
    chunkNanos.clear();
  }
}
