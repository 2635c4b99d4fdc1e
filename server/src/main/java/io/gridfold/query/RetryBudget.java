package io.gridfold.query;

import io.gridfold.env.Tuning;

/**
 * How many shares a gateway may ask of a second replica although the first is alive. When one
 * replica is in trouble that is a few, and they all go. When all are, asking again only adds to the
 * overload, and this keeps the addition to a tenth. Owned by the main loop.
 */
final class RetryBudget {
  static final int MOST = 200;
  private static final double FOR_EACH_SHARE = 0.1;

  /** So that a gateway with nothing but stuck reads still gets on. */
  private static final double FOR_EACH_SECOND = 20;

  private double left = MOST;
  private long countedAtNanos;

  RetryBudget(long nowNanos) {
    countedAtNanos = nowNanos;
  }

  void onFirstTries(int shares) {
    left = Math.min(MOST, left + FOR_EACH_SHARE * shares);
  }

  /** Says whether one share may be asked again, and if so, counts it. */
  boolean take(long nowNanos) {
    double seconds = (double) (nowNanos - countedAtNanos) / Tuning.SECONDS;
    left = Math.min(MOST, left + FOR_EACH_SECOND * seconds);
    countedAtNanos = nowNanos;
    if (left < 1) {
      return false;
    }
    left--;
    return true;
  }
}
