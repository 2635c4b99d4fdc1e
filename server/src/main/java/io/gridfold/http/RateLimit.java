package io.gridfold.http;

import java.util.concurrent.atomic.AtomicLong;

/**
 * One token's rate on this node. It saves up a second's worth at most, and may go into debt by any
 * amount, so a request is never too large for it. Any thread may call, and none waits.
 */
final class RateLimit {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final long requestNanos;

  /** When all that was taken will have been earned. */
  private final AtomicLong paidAtNanos;

  RateLimit(int perSecond, long nowNanos) {
    requestNanos = Math.ceilDiv(SECOND_NANOS, perSecond);
    paidAtNanos = new AtomicLong(nowNanos - SECOND_NANOS);
  }

  /** Counts a request and gives 0, or gives how long the debt will last and counts nothing. */
  long admit(long nowNanos) {
    return take(1, 0, nowNanos);
  }

  /**
   * Likewise for what an admitted request turns out to cost beyond one. Its own admission is no
   * debt here, but a large request that was admitted beside it is.
   */
  long charge(long requests, long nowNanos) {
    return take(requests, requestNanos, nowNanos);
  }

  /** Counts work that is already done, whatever the debt. */
  void owe(long requests, long nowNanos) {
    take(requests, Long.MAX_VALUE, nowNanos);
  }

  private long take(long requests, long graceNanos, long nowNanos) {
    while (true) {
      long paidAt = paidAtNanos.get();
      long debtNanos = Math.max(paidAt - nowNanos, -SECOND_NANOS);
      if (debtNanos > graceNanos) {
        return debtNanos;
      }
      if (paidAtNanos.compareAndSet(paidAt, nowNanos + debtNanos + requests * requestNanos)) {
        return 0;
      }
    }
  }
}
