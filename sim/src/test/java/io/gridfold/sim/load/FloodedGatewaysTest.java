package io.gridfold.sim.load;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nine nodes of one core take queries in turn, so most are for tiles elsewhere. */
class FloodedGatewaysTest {
  private static final Size SIZE = new Size(9, 9, 1, 1, 8_192, 100_000, 1_000, 500, 4);

  /** They answer 15,000 a second. */
  @Test
  void aFloodOfQueriesForOtherNodesCostsNoLiveWrite() {
    try (var site = new Site(new World(1), SIZE)) {
      site.preload(SIZE.rowsPerSecond(), 200);
      site.world.runFor(10 * SECONDS);
      site.dashboards.setRate(28_000);
      site.world.runFor(4 * SECONDS);
      var goals = new Goals();
      Phase flood = site.run("flood", 2);
      goals.writes(flood, 0.99, Goals.QUICK_MILLIS);
      site.finish();
      assertEquals(List.of(), goals.misses());
      assertTrue(flood.smallQueries.succeeded > 2 * 15_000);
      assertTrue(flood.smallQueries.millis(0.9) < Goals.QUICK_MILLIS);
    }
  }
}
