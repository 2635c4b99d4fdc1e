package io.gridfold.sim.load;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.load.Goals.QUICK_MILLIS;

import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.load.Goals.Rank;

/** The scenarios that offer three nodes more than they can take. */
final class Floods {
  /**
   * The rows and the queries a second that such nodes hold, each beside the usual rate of the
   * other.
   */
  private static final int FEED_LIMIT = 1_600_000;

  private static final int QUERY_CAPACITY = 8_000;

  /** What a full hot index leaves of such a machine. */
  private static final long PAGE_CACHE_BYTES = 1_300L << 20;

  /** Half of a flood is left when it stops. That takes so long at half of the limit. */
  private static final long RETRIES_MILLIS = 60_000;

  private Floods() {}

  /**
   * The flood's refused writes are sent again and rank before the late ones, so those need not
   * catch up until they are through. The control has the outage alone.
   */
  static void outageAfterAFlood(Site site, Goals goals, boolean triggered) {
    site.startUsualLoad(600).stop();
    if (triggered) {
      floodOfRows(site, 2 * FEED_LIMIT, 30);
    }
    site.feed(site.size.rowsPerSecond(), 600);
    for (int half = 1; triggered && half <= 2; half++) {
      Phase retries = site.run("outage amid retries " + half, 30);
      goals.queries(retries, 0.99, QUICK_MILLIS);
      goals.restEnds(retries);
    }
    Phase outage = site.run("outage", 30);
    goals.queries(outage, 0.99, 1_000);
    goals.restEnds(outage);
    goals.catchesUp(
        outage,
        site.size.rowsPerSecond() * 3L / 2,
        (long) site.size.rowsAWrite() * site.size.rowWeight());
  }

  /** The control's feed is half of the limit. */
  static void slowQueries(Site site, Goals goals, boolean triggered) {
    site.startUsualLoad(600).stop();
    Phase flood = floodOfRows(site, triggered ? 2 * FEED_LIMIT : FEED_LIMIT / 2, 45);
    goals.stores(flood, site.size.rowsPerSecond());
    goals.queries(flood, 0.99, QUICK_MILLIS);
    goals.restEnds(flood);
  }

  /** The control's two loads are half of their limits. */
  static void queriesThenRows(Site site, Goals goals, boolean triggered, boolean awaitsRetries) {
    site.startUsualLoad(600);
    site.dashboards.setRate(triggered ? 3 * QUERY_CAPACITY : QUERY_CAPACITY / 2);
    Phase queries = site.run("flood of queries", 10);
    site.dashboards.setRate(site.size.queriesPerSecond());
    Cars flood =
        site.feed((triggered ? 2 * FEED_LIMIT : FEED_LIMIT / 2) - site.size.rowsPerSecond(), 0);
    Phase rows = site.run("flood of rows", 30);
    flood.stop();
    if (awaitsRetries) {
      // The flood lasts until its clients have no refused writes left to send.
      Phase retries = site.begin("its retries");
      site.await(flood::hasEnded, "the flood is never stored");
      goals.atMost(
          RETRIES_MILLIS, Rank.LIVE_WRITES, "ms of retries", () -> retries.nanos() / MILLIS);
    }
    site.run("recovery", 10);
    goals.holds(site.run("afterwards", 10));
    goals.writes(queries, 0.99, 1_000);
    goals.restEnds(queries);
    goals.stores(rows, site.size.rowsPerSecond());
    goals.restEnds(rows);
  }

  /**
   * Straight after a bulk load, queries begin on code that has never run, beside a feed at half of
   * the limit. In the control that code is compiled at once.
   */
  static void coldQueries(Site site, Goals goals, boolean triggered) {
    site.startAsRealProcesses(true);
    site.hardware.setInstantCompiling(true);
    site.preload(FEED_LIMIT / 2, 45);
    site.hardware.setInstantCompiling(!triggered);
    site.dashboards.setRate(QUERY_CAPACITY / 2);
    goals.writes(site.run("cold queries", 20), 0.99, 1_000);
    site.hardware.setInstantCompiling(true);
    goals.writes(site.run("recovery", 5), 0.99, 1_000);
    goals.holds(site.run("afterwards", 5));
  }

  /** The control has memory to spare. */
  static void feedOutgrowsMemory(Site site, Goals goals, boolean triggered) {
    if (!triggered) {
      Settings usual = site.size.settings();
      site.resize(
          usual
              .with("hotBytes", 4 * usual.store().hotBytes())
              .with("cacheBytes", 4 * usual.store().cacheBytes()));
    }
    site.preload(5 * site.size.rowsPerSecond(), 240);
    site.dashboards.setRate(site.size.queriesPerSecond());
    if (triggered) {
      site.hardware.limitPageCache(PAGE_CACHE_BYTES);
    }
    site.world.runFor(5 * SECONDS);
    goals.serves(site.run("full", 10), 0.99, 1_000, QUICK_MILLIS);
    // Otherwise the backlog is never stored, and no answer is checked.
    site.hardware.limitPageCache(Long.MAX_VALUE);
  }

  /**
   * Queries begin at four times their usual rate, beside as heavy a feed that has outgrown the
   * memory. A twelfth of the memory keeps the run short, and the control has all of it.
   */
  static void fourTimesTheLoad(Site site, Goals goals, boolean triggered) {
    if (triggered) {
      Settings usual = site.size.settings();
      site.resize(
          usual
              .with("hotBytes", usual.store().hotBytes() / 12)
              .with("cacheBytes", usual.store().cacheBytes() / 12));
    }
    site.preload(4 * site.size.rowsPerSecond(), 20);
    if (triggered) {
      site.hardware.limitPageCache(PAGE_CACHE_BYTES / 12);
    }
    site.dashboards.setRate(4 * site.size.queriesPerSecond());
    site.run("first queries", 5);
    goals.holds(site.run("afterwards", 5));
    site.hardware.limitPageCache(Long.MAX_VALUE);
  }

  private static Phase floodOfRows(Site site, int rowsPerSecond, int seconds) {
    Cars cars = site.feed(rowsPerSecond, 0);
    Phase flood = site.run("flood of rows", seconds);
    cars.stop();
    return flood;
  }
}
