package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.drill.Fleet.Load;
import io.gridfold.sim.fault.SlowSearches;
import io.gridfold.sim.world.World;
import org.junit.jupiter.api.Test;

/** One of three nodes searches slowly, as one that has just started does. */
class SlowNodeTest {
  @Test
  void itsPeersAnswerWhatItCannot() {
    var world = new World(1);
    Rig rig = Rig.start(world, Settings.standard(1 << 30), 3, 3);
    rig.health().await();
    var fleet = new Fleet(rig, new Load(200, 10, 1_800, 40, 2_000_000, 1), 0);
    world.runFor(SECONDS);
    SlowSearches.on(world, rig.cluster().members().getFirst().host(), 40 * MILLIS);
    world.runFor(15 * SECONDS);
    var report = new Report();
    fleet.finish(report);
    assertEquals(0, report.get("queries refused"), report::toString);
    assertEquals(0, world.meters().count("gridfold_queries_turned_away_total"));
    assertTrue(report.get("answers equal to a scan") > 100, report::toString);
  }
}
