package io.gridfold.peer;

import io.gridfold.env.TokenBucket;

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

  private final TokenBucket retries;

  RetryBudget(long nowNanos) {
    retries = new TokenBucket(FOR_EACH_SECOND, MOST, nowNanos);
  }

  void onFirstTries(int requests, long nowNanos) {
    retries.give(FOR_EACH_REQUEST * requests, nowNanos);
  }

  boolean hasAny(long nowNanos) {
    long savedNanos = -retries.take(0, 0, nowNanos);
    return savedNanos >= retries.nanosFor(1);
  }

  /** Says whether one request may be repeated, and if so, counts it. */
  boolean take(long nowNanos) {
    return retries.takeSaved(1, nowNanos);
  }
}
