package io.gridfold.bench.run;

import io.gridfold.bench.load.Background;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Feed;
import io.gridfold.bench.load.Traffic;
import io.gridfold.bench.oracle.Receipts;
import io.gridfold.bench.workload.Fleet;
import io.gridfold.bench.workload.World;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** This part's share of every fleet of a run. The run's thread owns it. */
final class Fleets {
  private static final Duration FINISH_PATIENCE = Duration.ofSeconds(20);
  private static final Duration PROGRESS_EVERY = Duration.ofSeconds(10);
  private static final int STUCK_SECONDS = 120;

  private final Traffic traffic;
  private final World world;
  private final Meeting meeting;
  private final List<Feed> feeds = new ArrayList<>();
  private long nextCar;

  Fleets(Traffic traffic, World world, Meeting meeting) {
    this.traffic = traffic;
    this.world = world;
    this.meeting = meeting;
  }

  /** Every part must add the same fleets in the same order. */
  Feed add(long cars, long periodMillis, long originMillis, Feed.Settings settings) {
    long first = cars * meeting.part() / meeting.parts();
    long end = cars * (meeting.part() + 1) / meeting.parts();
    var fleet =
        new Fleet(nextCar + first, Math.toIntExact(end - first), periodMillis, originMillis);
    nextCar += cars;
    feeds.add(new Feed(traffic, world, fleet, settings));
    return feeds.getLast();
  }

  /** Loads history and reports progress. It gives up if it stops gaining on {@code untilMillis}. */
  void load(Feed feed, LongSupplier untilMillis, PrintWriter log) throws InterruptedException {
    long startNanos = Clock.nanos();
    var loader = new Background("preload", () -> feed.loadHistory(untilMillis));
    long leastLeftMillis = Long.MAX_VALUE;
    long gainedNanos = startNanos;
    while (!loader.awaitEnd(PROGRESS_EVERY)) {
      long leftMillis = untilMillis.getAsLong() - feed.nextDueMillis();
      log.printf(
          "preload: %s readings at %s/s, %d s of the feed to go; last failure: %s%n",
          Lines.number((double) feed.sentReadings()),
          Lines.number(feed.sentReadings() / Clock.secondsSince(startNanos)),
          leftMillis / 1_000,
          traffic.lastFailure());
      if (leftMillis < leastLeftMillis) {
        leastLeftMillis = leftMillis;
        gainedNanos = Clock.nanos();
      } else if (Clock.secondsSince(gainedNanos) > STUCK_SECONDS) {
        loader.stop();
        throw new IllegalStateException(
            "the store takes readings more slowly than the feed makes them; lower --scale");
      }
    }
    loader.stop();
  }

  long sentReadings() {
    return feeds.stream().mapToLong(Feed::sentReadings).sum();
  }

  void finish() throws InterruptedException {
    for (Feed feed : feeds) {
      feed.finish(FINISH_PATIENCE);
    }
  }

  List<Receipts> receipts() {
    return feeds.stream().map(Feed::receipts).toList();
  }
}
