package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.drill.Fleet.Load;
import io.gridfold.sim.world.World;
import org.junit.jupiter.api.Test;

/** How a large cluster of small nodes comes by its tiles. Each is sized for 400 rows a second. */
class NewLayersTest {
  private static final Settings SETTINGS =
      Settings.standard(32 << 20).with("tileRowsPerSecond", 400).with("retileNanos", 4 * SECONDS);

  private final World world = new World(1);

  private Rig start(int nodes) {
    Rig rig = Rig.start(world, SETTINGS, nodes, nodes);
    rig.health().await();
    return rig;
  }

  private static Fleet feed(Rig rig, int rowsPerSecond, int rowsPerRequest, long ageMillis) {
    var load = new Load(rowsPerSecond, rowsPerRequest, 5, 40, 2_000_000, 1);
    return new Fleet(rig, load, ageMillis, Scrutiny.SCAN);
  }

  private static long openTiles(Rig rig) {
    return rig.health().latest().orElseThrow().tiles().stream()
        .filter(tile -> tile.toMs() == null)
        .count();
  }

  private static void finish(Fleet fleet) {
    var report = new Report();
    fleet.finish(report);
    assertEquals(0, report.get("queries refused"));
    assertTrue(report.get("answers equal to a scan") > 5, report::toString);
  }

  @Test
  void aLargeFirstWriteDrawsALayerThatNeedsNoHandOver() {
    Rig rig = start(16);
    Fleet fleet = feed(rig, 4_000, 500, 0);
    world.runFor(3 * SECONDS);

    assertEquals(12, openTiles(rig));
    assertEquals(0, world.meters().count("gridfold_tile_splits_total"));
    finish(fleet);
    rig.cluster().members().forEach(node -> node.host().losePower());
    rig.health().await();
    finish(fleet);
  }

  @Test
  void aSmallFirstWriteMakesOneTile() {
    Rig rig = start(16);
    Fleet fleet = feed(rig, 20, 20, 0);
    world.runFor(3 * SECONDS);

    assertEquals(1, openTiles(rig));
    finish(fleet);
  }

  @Test
  void aFeedOfNewRowsSoonGetsMoreTiles() {
    Rig rig = start(36);
    Fleet fleet = feed(rig, 12_000, 500, 0);
    world.runFor(15 * SECONDS);

    assertTrue(openTiles(rig) >= 24, () -> openTiles(rig) + " tiles");
    finish(fleet);
  }

  @Test
  void aBacklogIsWaitedOut() {
    Rig rig = start(36);
    Fleet fleet = feed(rig, 12_000, 500, 60_000);
    world.runFor(15 * SECONDS);

    assertEquals(12, openTiles(rig));
    finish(fleet);
  }

  /** The few pulls that remain are those of tiles that are being moved. */
  @Test
  void aNewLayersReplicasDoNotPullFromEveryStream() {
    Report report = CostDrill.run(world, 16, 2);
    assertTrue(report.get("new layer: pulls") < 3 * report.get("open tiles"), report::toString);
  }
}
