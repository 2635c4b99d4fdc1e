package io.gridfold.bench.run;

import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Queries;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.load.Traffic;
import java.time.Duration;

/**
 * Waits out a step, but ends it once it is lost, so that an overload is short.
 *
 * @param queriesPerSecond this load machine's share, as is {@code readingsPerSecond}
 */
record Attempt(
    Traffic traffic,
    Goal goal,
    Duration length,
    double queriesPerSecond,
    double readingsPerSecond,
    int requestRows)
    implements Step.Event {
  private static final long LOOK_NANOS = 100_000_000;
  private static final double LEAST_SECONDS_BEHIND = 3;

  /** Twice what the goal allows, so that the chance in the number of arrivals decides nothing. */
  private static final double LOST = 2;

  @Override
  public String happen(Queries queries) throws InterruptedException {
    long startNanos = Clock.nanos();
    long endNanos = startNanos + length.toNanos();
    Tally tally = traffic.openTally();
    try {
      while (Clock.nanos() < endNanos) {
        if (lost(tally, Clock.secondsSince(startNanos))) {
          return "ended after " + Lines.number(Clock.secondsSince(startNanos)) + " s";
        }
        Clock.sleepUntil(Math.min(endNanos, Clock.nanos() + LOOK_NANOS));
      }
      return "";
    } finally {
      traffic.closeTally(tally);
    }
  }

  /**
   * Whether too many of the whole step's queries were slow or refused, or the feed is far behind.
   */
  boolean lost(Tally tally, double seconds) {
    double wholeSeconds = length.toMillis() / 1e3;
    double queries = queriesPerSecond * wholeSeconds;
    double secondsBehind = seconds - (tally.count(Tally.ROWS) + requestRows) / readingsPerSecond;
    return !goal.equals(Goal.NONE)
        && (tally.countOver(Tally.QUERIES, goal.p99Ms()) > LOST * queries / 100
            || tally.countOver(Tally.QUERIES, goal.p999Ms()) > LOST * queries / 1_000
            || tally.count(Tally.MISSES) + tally.count(Tally.REFUSED_WRITES) > goal.refusals()
            || secondsBehind > Math.max(LEAST_SECONDS_BEHIND, wholeSeconds / 10));
  }
}
