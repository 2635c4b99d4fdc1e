package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.sim.cluster.Member;
import io.gridfold.tile.TileMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The buffer is small, and some replicas of one tile never get their copy. */
class LaggingTileTest {
  private static final int WRITES = 1_000;

  private final Scene scene = new Scene(1, Scene.oneTile().with("bufferBytes", 1L << 15), 3);

  @Test
  void oneLaggingReplicaStopsNoOtherDataset() {
    assertEquals(WRITES, writeWhileLagging(1));
  }

  @Test
  void aTileWithOneCopyLeftStopsNoOtherDataset() {
    assertEquals(WRITES, writeWhileLagging(2), "writes to another dataset are refused");
  }

  private int writeWhileLagging(int count) {
    scene.write(scene.rig.anyNode(), scene.newReadings(20));
    scene.awaitTrim();
    // Until then, the next checkpoint would write a lost head again.
    scene.world.runFor(SECONDS);
    List<Member> replicas = scene.replicas();
    scene.swallow((_, message) -> message instanceof TileMessage.FileBytes);
    for (Member node : replicas.subList(0, count)) {
      var disk = node.host().disk();
      disk.paths().stream()
          .filter(path -> path.matches(".*\\.(segment|slab|head)"))
          .forEach(disk::loseFile);
    }
    scene.world.runFor(2 * SECONDS);
    Member gateway = replicas.getLast();
    scene.write(gateway, scene.newReadings(1));
    var outcomes = new ArrayList<Boolean>();
    for (int i = 0; i < WRITES; i++) {
      var batch = scene.rig.history().dataset("other").newBatch(scene.newReadings(1));
      scene.rig.client().write(gateway, batch, outcomes::add);
      scene.world.runFor(50 * MILLIS);
    }
    scene.world.runFor(5 * SECONDS);
    return Collections.frequency(outcomes, true);
  }
}
