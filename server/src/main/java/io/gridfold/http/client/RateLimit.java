package io.gridfold.http.client;

import io.gridfold.env.TokenBucket;

/**
 * One token's rate on this node. It saves up a second's worth at most, and may go into debt by any
 * amount, so a request is never too large for it. Any thread may call, and none waits.
 */
public final class RateLimit {
  private final TokenBucket bucket;

  public RateLimit(int perSecond, long nowNanos) {
    bucket = new TokenBucket(perSecond, perSecond, nowNanos);
  }

  /** Counts a request and gives 0, or gives how long the debt will last and counts nothing. */
  public long admit(long nowNanos) {
    return Math.max(0, bucket.take(1, 0, nowNanos));
  }

  /**
   * Likewise for what an admitted request turns out to cost beyond one. Its own admission is no
   * debt here, but a large request that was admitted beside it is.
   */
  public long charge(long requests, long nowNanos) {
    long debtNanos = bucket.take((double) requests, bucket.nanosFor(1), nowNanos);
    return debtNanos > bucket.nanosFor(1) ? debtNanos : 0;
  }

  /** Counts work that is already done, whatever the debt. */
  public void owe(long requests, long nowNanos) {
    bucket.borrow((double) requests, nowNanos);
  }
}
