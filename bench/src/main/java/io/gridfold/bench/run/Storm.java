package io.gridfold.bench.run;

import io.gridfold.bench.http.Access;
import io.gridfold.bench.http.HttpTarget;
import io.gridfold.bench.load.Background;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Feed;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.load.Traffic;
import io.gridfold.bench.workload.Box;
import io.gridfold.bench.workload.Query;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/**
 * A mobile network comes back: cars in a few cities, a fifth as many as the fleet has, send what
 * they have stored. Every part takes a share. See journal/drills-for-the-main-job.md.
 */
public record Storm(Run run, Access access, Drills.Settings drills) {
  private static final int ONE_CAR_IN = 5;
  private static final double SENT_TWICE = 0.05;

  /**
   * The storm's size.
   *
   * @param stored how much of its feed each car has kept
   * @param within the time over which the requests are due
   * @param writes the most requests that are open at once, those that were put off included
   */
  public record Settings(Duration stored, Duration within, int writes) {
    public Settings {
      if (stored.toMillis() < Plan.PERIOD_MILLIS
          || stored.toHours() >= 24
          || !within.isPositive()
          || writes < 1) {
        throw new IllegalArgumentException(
            "a storm needs from 5 s to under a day stored, a time above 0 and 1 write or more, not %d s, %d ms and %d"
                .formatted(stored.toSeconds(), within.toMillis(), writes));
      }
    }
  }

  record Sent(long readings, double seconds, long putOff, long failed) {
    Sent plus(Sent other) {
      return new Sent(
          readings + other.readings,
          Math.max(seconds, other.seconds),
          putOff + other.putOff,
          failed + other.failed);
    }
  }

  /**
   * Lasts until all is stored and the drill's time has passed after that. Adds to {@code found}.
   */
  String happen(Map<String, Double> found) throws IOException, InterruptedException {
    Settings settings = drills.storm();
    long cars = Math.ceilDiv(run.plan().cars(), ONE_CAR_IN);
    int ticks = (int) (settings.stored().toMillis() / Plan.PERIOD_MILLIS);
    long originMillis = run.meeting().agree(Clock.millis()) - ticks * Plan.PERIOD_MILLIS;
    int rows = run.plan().feed().rows();
    int writes = Math.ceilDiv(settings.writes(), run.meeting().parts());
    Sent sent;
    String lastFailure;
    try (var target = new HttpTarget(access, writes)) {
      Traffic late = run.traffic().forLateWrites(target);
      var shape = new Feed.Settings(rows, rows, writes, SENT_TWICE, true);
      Sent own = send(run.fleets().addStorm(cars, originMillis, ticks, late, shape), late);
      sent = run.meeting().gather(own, Sent.class).stream().reduce(Sent::plus).orElseThrow();
      lastFailure = late.lastFailure();
    }
    Thread.sleep(drills.time());
    long left = cars * ticks - sent.readings();
    found.put("storm_s", sent.seconds());
    found.put("storm_unstored", (double) left);
    return "%s late rows %s after %s s, %d writes put off, %d failed%s%s"
        .formatted(
            Lines.number((double) cars * ticks),
            left == 0 ? "all stored" : "NOT stored (" + Lines.number((double) left) + " left)",
            Lines.number(sent.seconds()),
            sent.putOff(),
            sent.failed(),
            sent.failed() == 0 ? "" : " (%.100s)".formatted(lastFailure),
            countSince(originMillis) ? "" : "; the query for their total was refused");
  }

  private Sent send(Feed feed, Traffic late) throws InterruptedException {
    long startNanos = Clock.nanos();
    Tally tally = late.openTally();
    var sender = new Background("the storm", () -> feed.sendStored(drills.storm().within()));
    var _ = sender.awaitEnd(drills.recoveryTime());
    double seconds = Clock.secondsSince(startNanos);
    sender.stop();
    feed.abandon();
    long failed = tally.count(Tally.REFUSED_WRITES);
    return new Sent(tally.count(Tally.ROWS), seconds, tally.count(Tally.RETRIES) - failed, failed);
  }

  /** The usual queries miss the oldest rows, so one more covers them all. */
  private boolean countSince(long originMillis) {
    long windowMillis = Clock.millis() - originMillis + run.plan().lateness().toMillis();
    return run.askAndCheck(
        new Query(Box.EVERYWHERE, Query.Size.REGION, false, windowMillis, 1, 0, false));
  }
}
