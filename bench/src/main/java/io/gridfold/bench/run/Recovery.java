package io.gridfold.bench.run;

import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.load.Traffic;
import java.time.Duration;

/** Times how long clients go on suffering, from now until the cluster is level again. */
record Recovery(Traffic traffic) {
  private static final Duration LOOK = Duration.ofMillis(100);
  private static final Duration LATE_WRITE = Duration.ofSeconds(1);
  private static final double SLOW_QUERY_MS = 200;

  /** When a count last rose, in seconds. */
  private static final class LastRise {
    private long count;
    private double seconds;

    void look(long now, double atSeconds) {
      seconds = now > count ? atSeconds : seconds;
      count = now;
    }
  }

  /**
   * The cluster is level once no query fails or takes 200 ms, no write is refused and none has
   * waited a second. That must last as long as a query may, or one could still fail.
   */
  String await(Duration patience) throws InterruptedException {
    long startNanos = Clock.nanos();
    Tally tally = traffic.openTally();
    var misses = new LastRise();
    var refusals = new LastRise();
    var slow = new LastRise();
    double levelSeconds = 0;
    boolean level = false;
    while (!level && Clock.nanos() - startNanos < patience.toNanos()) {
      Thread.sleep(LOOK);
      traffic.trouble();
      double seconds = Clock.secondsSince(startNanos);
      misses.look(tally.count(Tally.MISSES), seconds);
      refusals.look(tally.count(Tally.REFUSED_WRITES), seconds);
      slow.look(tally.countOver(Tally.QUERIES, SLOW_QUERY_MS), seconds);
      boolean behind = traffic.oldestWrite().compareTo(LATE_WRITE) > 0;
      levelSeconds =
          behind ? seconds : Math.max(levelSeconds, Math.max(slow.seconds, refusals.seconds));
      level = (seconds - levelSeconds) * 1e3 > traffic.patience().query().toMillis();
    }
    traffic.closeTally(tally);
    return "queries failed for %s s, writes for %s s, %s after %s s"
        .formatted(
            Lines.number(misses.seconds),
            Lines.number(refusals.seconds),
            level ? "level" : "NOT level",
            Lines.number(level ? levelSeconds : Clock.secondsSince(startNanos)));
  }
}
