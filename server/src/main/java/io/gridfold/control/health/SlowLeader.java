package io.gridfold.control.health;

import io.gridfold.env.Tuning;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Tells when this node should hand the ledger's lead to another: every cut in a second was slow,
 * and took four times as long as other writers' chunks, which also need one round trip and one
 * sync. So its own disk or network is the likely cause. Where all are slow, an election would only
 * stop the writes for seconds. In case the next leader is no better, each hand-over makes it wait
 * eight times as long. Owned by the main loop.
 */
public final class SlowLeader {
  private static final long FIRST_TIMEOUT_NANOS = Tuning.SECONDS;
  private static final long MOST_TIMEOUT_NANOS = 3_600 * Tuning.SECONDS;
  private static final int LEAST_CUTS = 3;
  private static final int LEAST_CHUNKS = 10;
  private static final int MOST_CHUNKS = 1_000;
  private static final int CUTS_TO_FORGIVE = 1_000;

  private final Tuning tuning;
  private long timeoutNanos = FIRST_TIMEOUT_NANOS;
  private long soundCuts;

  /** The times of the cuts since the last that was quick, or as quick as the cluster allows. */
  private final List<Long> cutNanos = new ArrayList<>();

  /** The times of the chunks that other writers have reported during those cuts. */
  private final ArrayDeque<Long> chunkNanos = new ArrayDeque<>();

  public SlowLeader(Tuning tuning) {
    this.tuning = tuning;
  }

  /** Whether a round trip is too long for a leader's, beside one that another node has made. */
  static boolean isFarSlower(long nanos, long othersNanos, Tuning tuning) {
    return nanos >= tuning.behindNanos() / 3 * 2 && nanos > 4 * othersNanos;
  }

  public void onChunkSynced(long tookNanos) {
    chunkNanos.add(tookNanos);
    if (chunkNanos.size() > MOST_CHUNKS) {
      chunkNanos.remove();
    }
  }

  /** Takes the time from a proposal to its commit, and says whether to hand over now. */
  public boolean shouldHandOver(long tookNanos) {
    cutNanos.add(tookNanos);
    if (!isFarSlower(tookNanos, 0, tuning)) {
      forgive(cutNanos.size());
      return false;
    }
    if (chunkNanos.size() < LEAST_CHUNKS) {
      return false;
    }
    // On machines that are short of cores, some chunks are quick by chance.
    long othersNanos =
        chunkNanos.stream().sorted(Comparator.reverseOrder()).toList().get(chunkNanos.size() / 10);
    int sound = cutNanos.size();
    while (sound > 0 && isFarSlower(cutNanos.get(sound - 1), othersNanos, tuning)) {
      sound--;
    }
    forgive(sound);
    if (cutNanos.size() < LEAST_CUTS
        || cutNanos.stream().mapToLong(nanos -> nanos).sum() < timeoutNanos) {
      return false;
    }
    cutNanos.clear();
    chunkNanos.clear();
    timeoutNanos = Math.min(8 * timeoutNanos, MOST_TIMEOUT_NANOS);
    soundCuts = 0;
    return true;
  }

  /** Drops so many of the oldest cuts. */
  private void forgive(int cuts) {
    soundCuts += cuts;
    timeoutNanos = soundCuts >= CUTS_TO_FORGIVE ? FIRST_TIMEOUT_NANOS : timeoutNanos;
    cutNanos.subList(0, cuts).clear();
    if (cutNanos.isEmpty()) {
      chunkNanos.clear();
    }
  }
}
