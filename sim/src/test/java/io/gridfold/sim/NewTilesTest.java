package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.cluster.Member;
import io.gridfold.tile.TileMessage.FileBytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NewTilesTest {
  @Test
  void aNewTileIsQueriedWhileItsNodesCopyOthers() {
    var scene = new Scene(1, Scene.oneTile(), 4);
    Member gateway = scene.nodes().getFirst();
    for (int i = 0; i < 40; i++) {
      write(scene, gateway, scene.rig.history().dataset("old" + i), 200);
    }
    scene.awaitTrim();
    int[] steps = {0};
    scene
        .world
        .network()
        .setDelay((_, _, message) -> {
          steps[0] += message instanceof FileBytes ? 1 : 0;
          return message instanceof FileBytes ? 900 * MILLIS : 0;
        });
    scene.rig.insist(
        "a drain", outcome -> scene.rig.client().drain(gateway, scene.nodes().getLast(), outcome));
    assertTrue(scene.world.runUntil(() -> steps[0] >= 9, 30 * SECONDS));

    Dataset fresh = scene.rig.history().dataset("fresh");
    write(scene, gateway, fresh, 1);
    var outcomes = new ArrayList<Boolean>();
    var all = List.of(Buckets.of(Box.ALL));
    scene.rig.client().aggregate(gateway, fresh, all, Scrutiny.SCAN, _ -> {}, outcomes::add);
    scene.world.runFor(300 * MILLIS);

    assertEquals(List.of(true), outcomes);
    scene.rig.history().check();
  }

  private static void write(Scene scene, Member node, Dataset dataset, int rows) {
    var batch = dataset.newBatch(scene.newReadings(rows));
    scene.rig.insist("a write", outcome -> scene.rig.client().write(node, batch, outcome));
  }
}
