package io.gridfold.client;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How long one kind of call waits before it asks another node too: three times the recent mean,
 * within bounds. A fixed delay would multiply the load just when the whole cluster is slow.
 * Thread-safe.
 */
final class HedgeDelay {
  private final long leastNanos;
  private final long mostNanos;
  private final AtomicLong meanNanos = new AtomicLong();

  HedgeDelay(Duration least, Duration most) {
    leastNanos = least.toNanos();
    mostNanos = most.toNanos();
  }

  long nanos() {
    return Math.max(leastNanos, Math.min(mostNanos, 3 * meanNanos.get()));
  }

  /** Takes the time of the attempt that answered, which a paused node does not lengthen. */
  void observe(long attemptNanos) {
    meanNanos.updateAndGet(mean -> mean + (Math.min(attemptNanos, mostNanos) - mean) / 8);
  }
}
