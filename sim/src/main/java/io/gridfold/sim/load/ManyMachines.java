package io.gridfold.sim.load;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.sim.check.Batch;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Stream;

/** The scenarios that try where tiles are placed, on machines of four cores. */
public enum ManyMachines {
  /** A third of the cars, but 2 million at most, and half of the queries move into one district. */
  CROWD,
  /** A third of the cars and half of the queries move from one band of cities to the next. */
  RUSH_HOUR,
  /** The busiest machine dies. */
  LOST_MACHINE,
  /** The whole load begins at once, on a dataset that does not exist. */
  NEW_DATASET,
  /** A small node runs on each core. The feed doubles, and then doubles again. */
  GROWING_FEED,
  /** The same nodes get far more than they can store, from clients that resend at once. */
  ENDLESS_FLOOD;

  private static final int CROWD_ROWS_PER_SECOND = 400_000;
  private static final int HISTORY_SECONDS = 20;
  private static final int FIRST_ROWS = 1_000;
  private static final int PHASE_SECONDS = 8;

  /** Runs it under a multiple of the benchmark's load. A wrong answer throws. */
  public Collapse.Result run(World world, int machines, int scale) {
    var goals = new Goals();
    Size size = Size.ofMachines(machines, scale);
    boolean small = this == GROWING_FEED || this == ENDLESS_FLOOD;
    try (var site = new Site(world, small ? size.withSmallNodes() : size)) {
      switch (this) {
        case CROWD -> crowd(site, goals);
        case RUSH_HOUR -> rushHour(site, goals);
        case LOST_MACHINE -> lostMachine(site, goals);
        case NEW_DATASET -> newDataset(site, goals);
        case GROWING_FEED -> growingFeed(site, goals);
        case ENDLESS_FLOOD -> endlessFlood(site, goals);
      }
      site.finish();
      return new Collapse.Result(site.report, goals.misses());
    }
  }

  private static void crowd(Site site, Goals goals) {
    settle(site);
    site.cities.gatherCrowd(Math.max(3, site.size.rowsPerSecond() / CROWD_ROWS_PER_SECOND));
    goals.serves(measure(site, "gathering", PHASE_SECONDS), 0.99, 2_000, 2_000);
    goals.serves(measure(site, "gathered", PHASE_SECONDS), 0.99, 2_000, 2_000);
    goals.holds(measure(site, "crowded", PHASE_SECONDS / 2));
  }

  private static void rushHour(Site site, Goals goals) {
    settle(site);
    for (int longitude = 7; longitude > 5; longitude--) {
      site.cities.beginRushHour(longitude);
      goals.holds(measure(site, "band " + longitude + " fills", PHASE_SECONDS * 3 / 2));
      goals.holds(measure(site, "band " + longitude + " is full", 3));
    }
  }

  private static void lostMachine(Site site, Goals goals) {
    settle(site);
    long[] used = site.hardware.usedNanosByMachine();
    int busiest = 0;
    for (int machine = 0; machine < used.length; machine++) {
      busiest = used[machine] > used[busiest] ? machine : busiest;
    }
    Member victim = site.nodes().get(busiest);
    site.balancer.takeAway(victim);
    site.rig.cluster().holdDown(victim);
    victim.host().losePower();
    goals.serves(measure(site, "dying", PHASE_SECONDS / 2), 0.99, 2_000, 1_000);
    goals.holds(measure(site, "dead", PHASE_SECONDS / 2));
  }

  private static void createDataset(Site site) {
    site.await(() -> site.nodes().stream().allMatch(Member::isReady), "the cluster does not start");
    site.world.runFor(3 * SECONDS);
    // The first layer is drawn from the first write, so that has as many places as a real one.
    Batch first =
        site.dataset.newUnwitnessedBatch(
            Stream.generate(() -> site.cities.reading(site.world.nowMillis()))
                .limit(FIRST_ROWS)
                .toList());
    site.rig.insist(
        "a write", outcome -> site.rig.client().write(site.rig.anyNode(), first, outcome));
  }

  private static void newDataset(Site site, Goals goals) {
    createDataset(site);
    site.feed(site.size.rowsPerSecond(), 0);
    site.dashboards.setRate(site.size.queriesPerSecond());
    goals.serves(measure(site, "starting", PHASE_SECONDS), 0.99, 2_000, 2_000);
    goals.holds(measure(site, "started", PHASE_SECONDS / 2));
  }

  /** Only the code that the first load keeps busy is compiled. */
  private static void growingFeed(Site site, Goals goals) {
    site.startAsRealProcesses(true);
    site.hardware.setInstantCompiling(true);
    createDataset(site);
    site.feed(site.size.rowsPerSecond(), 0);
    site.dashboards.setRate(site.size.queriesPerSecond());
    measure(site, "before", PHASE_SECONDS);
    site.hardware.setInstantCompiling(false);
    for (int times = 2; times <= 4; times *= 2) {
      site.feed(times / 2 * site.size.rowsPerSecond(), 0);
      goals.serves(
          measure(site, times + " times, at first", 2 * PHASE_SECONDS), 0.99, 2_000, 2_000);
      goals.serves(
          measure(site, times + " times", PHASE_SECONDS / 2), 0.99, 1_000, Goals.QUICK_MILLIS);
    }
  }

  private static void endlessFlood(Site site, Goals goals) {
    createDataset(site);
    site.feed(site.size.rowsPerSecond(), 0);
    site.dashboards.setRate(site.size.queriesPerSecond());
    measure(site, "before", PHASE_SECONDS / 2);
    site.feed(5 * site.size.rowsPerSecond(), 0);
    Phase first = measure(site, "flood, at first", PHASE_SECONDS / 2);
    Phase later = measure(site, "flood, later", PHASE_SECONDS);
    goals.stores(later, first.rowsPerSecond() * 9 / 10);
    goals.queries(later, 0.95, Goals.QUICK_MILLIS);
  }

  private static void settle(Site site) {
    createDataset(site);
    site.preload(site.size.rowsPerSecond(), HISTORY_SECONDS);
    site.world.runFor(10 * SECONDS);
    site.dashboards.setRate(site.size.queriesPerSecond());
    site.world.runFor(SECONDS);
    measure(site, "before", 2);
  }

  /** Runs a phase, and adds to the report how the work was spread. */
  private static Phase measure(Site site, String name, int seconds) {
    long[] reads = {0, 0};
    site.world
        .network()
        .setSpy((_, _, message) -> {
          if (message instanceof TileMessage.Read read) {
            reads[0]++;
            reads[1] += read.shares().size();
          }
        });
    long[] before = site.hardware.usedNanosByMachine();
    Phase phase = site.run(name, seconds);
    long[] used = site.hardware.usedNanosByMachine();
    Arrays.setAll(used, machine -> 1_000 * (used[machine] - before[machine]) / (seconds * SECONDS));
    Arrays.sort(used);
    long queries = (long) site.size.queriesPerSecond() * seconds;
    site.report.put(name + ": millicores, median machine", used[used.length / 2]);
    site.report.put(name + ": millicores, busiest machine", used[used.length - 1]);
    site.report.put(name + ": reads sent for 100 queries", 100 * reads[0] / queries);
    site.report.put(name + ": shares in them", 100 * reads[1] / queries);
    site.report.put(
        name + ": layers so far", site.world.meters().count("gridfold_tile_splits_total"));
    site.report.put(
        name + ": tiles divided so far", site.world.meters().count("gridfold_hot_tiles_total"));
    site.report.put(
        name + ": copies so far", site.world.meters().count("gridfold_tile_copies_total"));
    return phase;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
