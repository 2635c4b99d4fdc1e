package io.gridfold.env;

/**
 * A wait that grows with the time already waited. The longer something has taken, the likelier it
 * is that asking or looking again only adds to a queue, and the less a little more matters.
 */
public record Backoff(long leastNanos, long mostNanos) {
  public long nanosAfter(long waitedNanos) {
    return Math.clamp(waitedNanos / 3, leastNanos, mostNanos);
  }
}
