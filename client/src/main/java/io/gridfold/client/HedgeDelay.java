package io.gridfold.client;

import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How long a query waits before it asks another node too: three times the recent mean, within
 * bounds. A fixed delay would multiply the load just when the whole cluster is slow. Thread-safe.
 */
final class HedgeDelay implements Hedge {
  private final RetryBudget budget;
  private final long leastNanos;
  private final long mostNanos;
  private final AtomicLong meanNanos = new AtomicLong();

  HedgeDelay(Duration least, Duration most, RetryBudget budget) {
    this.budget = budget;
    leastNanos = least.toNanos();
    mostNanos = most.toNanos();
  }

  @Override
  public boolean isDue(URI slow, Collection<URI> others) {
    return budget.spend();
  }

  @Override
  public long nanos() {
    return Math.max(leastNanos, Math.min(mostNanos, 3 * meanNanos.get()));
  }

  /** A paused node does not lengthen it. */
  @Override
  public void observe(long attemptNanos) {
    meanNanos.updateAndGet(mean -> mean + (Math.min(attemptNanos, mostNanos) - mean) / 8);
  }
}
