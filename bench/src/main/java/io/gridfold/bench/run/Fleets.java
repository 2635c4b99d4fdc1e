package io.gridfold.bench.run;

import io.gridfold.bench.load.Background;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Feed;
import io.gridfold.bench.load.Traffic;
import io.gridfold.bench.oracle.Receipts;
import io.gridfold.bench.workload.Car;
import io.gridfold.bench.workload.Fleet;
import io.gridfold.bench.workload.World;
import io.gridfold.bench.workload.Zipf;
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
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  private final Traffic traffic;
  private final World world;
  private final Meeting meeting;
  private final List<Feed> feeds = new ArrayList<>();
  private final List<Fleet> all = new ArrayList<>();
  private final int datasets;
  private long nextCar;

  Fleets(Traffic traffic, World world, Meeting meeting, int datasets) {
    this.datasets = datasets;
    this.traffic = traffic;
    this.world = world;
    this.meeting = meeting;
  }

  /** Every part must add the same fleets in the same order. */
  Feed add(long cars, long periodMillis, long originMillis, Feed.Settings settings) {
    return add(nextCar, cars, periodMillis, originMillis, 0, traffic, settings);
  }

  /** Cars in the storm's cities, which have each stored {@code ticks} readings since the origin. */
  Feed addStorm(long cars, long originMillis, int ticks, Traffic late, Feed.Settings settings) {
    return add(
        Car.FIRST_IN_STORM + nextCar,
        cars,
        Plan.PERIOD_MILLIS,
        originMillis,
        ticks,
        late,
        settings);
  }

  private Feed add(
      long firstCar,
      long cars,
      long periodMillis,
      long originMillis,
      int storedTicks,
      Traffic through,
      Feed.Settings settings) {
    var sizes = new Zipf(datasets);
    var fleets = new ArrayList<Fleet>();
    for (int dataset = 0; dataset < datasets; dataset++) {
      long before = sizes.below(dataset, cars);
      long size = sizes.below(dataset + 1, cars) - before;
      long first = size * meeting.part() / meeting.parts();
      int count = Math.toIntExact(size * (meeting.part() + 1) / meeting.parts() - first);
      // Small datasets send once a period, and must not all do so at the same moment.
      long phaseMillis =
          storedTicks > 0 ? 0 : (long) (dataset * GOLDEN_RATIO % 1 * Plan.PERIOD_MILLIS);
      if (count > 0) {
        fleets.add(
            new Fleet(
                firstCar + before + first,
                count,
                periodMillis,
                originMillis + phaseMillis,
                dataset,
                storedTicks,
                storedTicks == 0));
      }
    }
    nextCar += cars;
    all.addAll(fleets);
    feeds.add(new Feed(through, world, fleets, settings));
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
        feed.abandon();
        throw new PreloadTooSlowException(traffic.lastFailure());
      }
    }
    loader.stop();
  }

  List<Fleet> all() {
    return all;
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
    return feeds.stream().flatMap(feed -> feed.receipts().stream()).toList();
  }
}
