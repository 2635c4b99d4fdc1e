package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Every page that would fill a planned tile fails, while the small buffer keeps filling. */
class StuckHandOverTest {
  private final World world = new World(1);
  private final Settings settings =
      Settings.tiny()
          .with("bufferBytes", 1L << 15)
          .with("tileMaxRows", 100L)
          .with("tileRowsPerSecond", 1_000);
  private final Rig rig = Rig.start(world, settings, 3, 3);

  @Test
  void writesGoOnAndThePlanIsDrawnAgain() {
    rig.health().await();
    world
        .network()
        .setWrapper((_, message) ->
            message instanceof TileMessage.ScanPage page
                ? TileMessage.ScanPage.lost(page.call(), TileMessage.Outcome.ABSENT)
                : message);
    assertEquals(800, write(800));
    assertEquals(0, world.meters().count("gridfold_tile_splits_total"));

    world.network().setWrapper((_, message) -> message);
    assertEquals(100, write(100));
    var served = new TreeSet<Integer>();
    rig.health().latest().orElseThrow().tiles().forEach(tile -> served.add(tile.id()));
    assertTrue(served.size() > 1, "no layer took over");
    assertFalse(served.contains(2), "the first plan was never abandoned");
    rig.insist("an export", outcome -> rig.client().exportAll(rig.anyNode(), outcome));
    rig.history().check();
  }

  private int write(int writes) {
    var outcomes = new ArrayList<Boolean>();
    for (int i = 0; i < writes; i++) {
      var reading = new Reading("car", world.nowMillis(), 0, 0, 1);
      var batch = rig.history().dataset("d").newBatch(List.of(reading));
      rig.client().write(rig.anyNode(), batch, outcomes::add);
      world.runFor(50 * MILLIS);
    }
    world.runUntil(() -> outcomes.size() == writes, 5 * SECONDS);
    return Collections.frequency(outcomes, true);
  }
}
