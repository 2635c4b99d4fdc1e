package io.gridfold.sim.load;

import io.gridfold.sim.check.Report;
import io.gridfold.sim.world.World;
import java.util.List;
import java.util.Locale;

/** The ways in which real nodes are known to fail under load, most by their scripts' names. */
public enum Collapse {
  OUTAGE_AFTER_A_FLOOD,
  FLOODS_SLOW_QUERIES,
  TWO_FLOODS,
  RETRIES_AFTER_TWO_FLOODS,
  COLD_QUERIES,
  FEED_OUTGROWS_MEMORY,
  FOUR_TIMES_THE_LOAD,
  SLOW_AFTER_POWER_LOSS,
  SLOW_TO_RETURN,
  ONE_FAULT_UNDER_LOAD,
  MANY_COLD_NODES,
  NEW_TILES_ON_SMALL_NODES;

  /** A run's figures, and the goals that it missed, the most important first. */
  public record Result(Report report, List<String> misses) {}

  private Size size() {
    return switch (this) {
      case SLOW_AFTER_POWER_LOSS, SLOW_TO_RETURN -> Size.RESTARTING_NODES;
      case MANY_COLD_NODES, NEW_TILES_ON_SMALL_NODES -> Size.SMALL_NODES;
      default -> Size.THREE_NODES;
    };
  }

  /** Runs the scenario, or its control, which lacks the trigger. A wrong answer throws. */
  public Result run(World world, boolean triggered) {
    var goals = new Goals();
    try (var site = new Site(world, size())) {
      switch (this) {
        case OUTAGE_AFTER_A_FLOOD -> Floods.outageAfterAFlood(site, goals, triggered);
        case FLOODS_SLOW_QUERIES -> Floods.slowQueries(site, goals, triggered);
        case TWO_FLOODS -> Floods.queriesThenRows(site, goals, triggered, true);
        case RETRIES_AFTER_TWO_FLOODS -> Floods.queriesThenRows(site, goals, triggered, false);
        case COLD_QUERIES -> Floods.coldQueries(site, goals, triggered);
        case FEED_OUTGROWS_MEMORY -> Floods.feedOutgrowsMemory(site, goals, triggered);
        case FOUR_TIMES_THE_LOAD -> Floods.fourTimesTheLoad(site, goals, triggered);
        case SLOW_AFTER_POWER_LOSS -> Restarts.powerLoss(site, goals, triggered);
        case SLOW_TO_RETURN -> Restarts.oneRestart(site, goals, triggered);
        case ONE_FAULT_UNDER_LOAD -> Restarts.oneFault(site, goals, triggered);
        case MANY_COLD_NODES -> SmallNodes.coldStart(site, goals, triggered);
        case NEW_TILES_ON_SMALL_NODES -> SmallNodes.newTiles(site, goals, triggered);
      }
      site.finish();
      return new Result(site.report, goals.misses());
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
