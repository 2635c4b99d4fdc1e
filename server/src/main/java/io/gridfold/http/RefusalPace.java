package io.gridfold.http;

import io.gridfold.env.Backoff;
import io.gridfold.env.Tuning;

/**
 * How long a write's refusal is kept back. Clients that retry at once come more often the larger
 * their backlog grows, until refusing them takes all the CPU and the overload never ends. So
 * refusals are prompt at first, and up to a second late while they go on. Any thread may call.
 */
final class RefusalPace {
  private static final Backoff DELAY = new Backoff(0, Tuning.SECONDS);
  private static final long OVER_NANOS = 3 * Tuning.SECONDS;

  private long firstAtNanos;
  private long lastAtNanos;

  RefusalPace(long nowNanos) {
    lastAtNanos = nowNanos - OVER_NANOS;
  }

  /** Counts a refusal, and gives its delay. */
  synchronized long delayNanos(long nowNanos) {
    if (nowNanos - lastAtNanos >= OVER_NANOS) {
      firstAtNanos = nowNanos;
    }
    lastAtNanos = nowNanos;
    return DELAY.nanosAfter(nowNanos - firstAtNanos);
  }
}
