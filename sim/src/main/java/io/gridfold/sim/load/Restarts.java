package io.gridfold.sim.load;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.load.Goals.QUICK_MILLIS;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.load.Goals.Rank;

/** The scenarios in which three nodes meet faults under their usual load. */
final class Restarts {
  private static final int HISTORY_SECONDS = 300;
  private static final int DOWN_SECONDS = 5;
  private static final int PAUSE_SECONDS = 20;

  /** The longest that an acknowledgement may take because of a fault. */
  private static final long FAILOVER_MILLIS = 1_000;

  private Restarts() {}

  /** In the control the nodes come back with their code compiled. */
  static void powerLoss(Site site, Goals goals, boolean triggered) {
    site.startUsualLoad(HISTORY_SECONDS);
    site.startAsRealProcesses(triggered);
    site.warmUpAtStarts();
    site.begin("down");
    site.nodes().forEach(node -> node.host().losePower());
    // Open requests fail at once, and clients do not wait for the nodes to be ready.
    site.nodes().forEach(site.balancer::takeAway);
    site.nodes().forEach(site.balancer::bringBack);
    site.holdDown(site.nodes(), DOWN_SECONDS);
    Phase back = site.run("launched", 35);
    goals.atMost(
        15_000, Rank.LIVE_WRITES, "ms of failures", () -> back.failingMillis(back.liveWrites));
    goals.atMost(
        15_000, Rank.SMALL_QUERIES, "ms of failures", () -> back.failingMillis(back.smallQueries));
  }

  /** In the control the node comes back with its code compiled, and does not warm up. */
  static void oneRestart(Site site, Goals goals, boolean triggered) {
    site.startUsualLoad(HISTORY_SECONDS);
    if (triggered) {
      site.startAsRealProcesses(true);
      site.warmUpAtStarts();
    }
    Member node = site.leader();
    Phase away = site.begin("away");
    site.strike(node, node.host()::crash);
    goals.serves(away, 1, FAILOVER_MILLIS, QUICK_MILLIS);
    goals.serves(site.run("returned", 5), 1, FAILOVER_MILLIS, QUICK_MILLIS);
    goals.atMost(8_000, Rank.THE_REST, "ms until it is ready", () -> away.nanos() / MILLIS);
  }

  /**
   * Under twice the usual feed and three times the queries, two nodes in turn are paused, and then
   * the leader is killed. The control only takes them out of the balancer.
   */
  static void oneFault(Site site, Goals goals, boolean triggered) {
    site.preload(2 * site.size.rowsPerSecond(), HISTORY_SECONDS);
    site.dashboards.setRate(3 * site.size.queriesPerSecond());
    site.world.runFor(3 * SECONDS);
    goals.serves(site.begin("pauses"), 1, FAILOVER_MILLIS, QUICK_MILLIS);
    for (Member node : site.nodes().subList(0, 2)) {
      site.strike(node, () -> standStill(site, node, triggered, PAUSE_SECONDS * SECONDS));
      site.world.runFor(3 * SECONDS);
    }
    Member next = site.leader();
    site.balancer.takeAway(next);
    if (triggered) {
      site.rig.cluster().holdDown(next);
      next.host().crash();
    }
    goals.serves(site.run("kill", 4), 1, FAILOVER_MILLIS, QUICK_MILLIS);
  }

  private static void standStill(Site site, Member node, boolean triggered, long nanos) {
    if (triggered) {
      node.host().pause();
    }
    site.world.runFor(nanos);
    node.host().resume();
  }
}
