package io.gridfold.peer;

import io.gridfold.env.Tuning;

/**
 * How many requests a node may repeat although the peer that it asked is alive. When one peer is in
 * trouble that is a few, and they all go. When all are, asking again only adds to the overload, and
 * this keeps the addition to a tenth. Owned by the main loop.
 */
final class RetryBudget {
  static final int MOST = 200;
  private static final double FOR_EACH_REQUEST = 0.1;

  /** So that a node with nothing but stuck requests still gets on. */
  private static final double FOR_EACH_SECOND = 20;

  private double left = MOST;
  private long countedAtNanos;

  RetryBudget(long nowNanos) {
    countedAtNanos = nowNanos;
  }

  void onFirstTries(int requests) {
    left = Math.min(MOST, left + FOR_EACH_REQUEST * requests);
  }

  /** Says whether one request may be repeated, and if so, counts it. */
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
