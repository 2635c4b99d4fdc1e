package io.gridfold.query;

import io.gridfold.env.Tuning;

/**
 * Says how long a query waits for others to share its fresh cut. A round wakes five threads on two
 * nodes, which costs as much as a search. Waiting pays only while queries keep coming: a few
 * clients that each await their answers would just be slowed. See journal/sharing-a-round.md. Owned
 * by the main loop.
 */
final class Gathering {
  static final long MOST_GAP_NANOS = 4 * Tuning.MILLIS;

  /** Among so many, a round's cost no longer matters, so a higher rate shortens the gap. */
  private static final int ENOUGH_QUERIES = 16;

  /** It stops after so many more waits were in vain than were not, and then tries now and then. */
  private static final int MOST_PATIENCE = 16;

  private static final long TRY_AGAIN_NANOS = 50 * MOST_GAP_NANOS;

  private long gapNanos = MOST_GAP_NANOS;
  private int patience;
  private long askedAtNanos;
  private long waitedAtNanos;

  Gathering(long nowNanos) {
    askedAtNanos = nowNanos;
    waitedAtNanos = nowNanos;
  }

  /** How long a round's first query waits. If that is not 0, {@link #onWaited} must follow. */
  long waitNanos(long nowNanos) {
    boolean waits = patience > 0 || nowNanos - waitedAtNanos > TRY_AGAIN_NANOS;
    long nanos = waits ? Math.max(0, askedAtNanos + gapNanos - nowNanos) : 0;
    askedAtNanos = nowNanos + nanos;
    return nanos;
  }

  /** Notes how many queries a wait has gathered, and when the last of them came. */
  void onWaited(int queries, long lastAtNanos) {
    boolean keptComing = queries > 1 && askedAtNanos - lastAtNanos < gapNanos / 2;
    patience = Math.clamp(patience + (keptComing ? 1L : -1L), 0, MOST_PATIENCE);
    gapNanos = Math.clamp(gapNanos * ENOUGH_QUERIES / queries, MOST_GAP_NANOS / 16, MOST_GAP_NANOS);
    waitedAtNanos = askedAtNanos;
  }
}
