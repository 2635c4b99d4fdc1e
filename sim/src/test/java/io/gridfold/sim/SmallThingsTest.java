package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.SimDisk;
import org.junit.jupiter.api.Test;

/** What a node keeps on its heap for each chunk must not add up without a bound. */
class SmallThingsTest {
  @Test
  void trimmedChunksAreForgottenThoughTheirFileCouldTakeMore() {
    var scene = new Scene(1, Scene.oneTile().with("logFileBytes", 64L << 20), 1);
    Member node = scene.rig.anyNode();
    scene.feed(node, 10 * SECONDS);
    long early = bufferBytes(node);
    long most = 0;
    for (int second = 0; second < 40; second++) {
      scene.feed(node, SECONDS);
      most = Math.max(most, bufferBytes(node));
    }
    assertTrue(most < 4 * early, most + " bytes, after " + early);
  }

  @Test
  void aNodeThatIsFarBehindListsOnlySomeChunksForEachTile() {
    Settings settings =
        Settings.tiny()
            .with("giveUpNanos", 600 * SECONDS)
            .with("dropVoterNanos", 600 * SECONDS)
            .with("tileMaxRows", 1L << 20);
    var scene = new Scene(1, settings, 3);
    Member gateway = scene.nodes().getFirst();
    Member away = scene.nodes().getLast();
    scene.feed(gateway, 5 * SECONDS);
    scene.awaitTrim();
    scene.rig.cluster().holdDown(away);
    away.host().crash();
    for (int i = 0; i < 400; i++) {
      scene
          .rig
          .client()
          .write(gateway, scene.dataset.newBatch(scene.newReadings(10)), Outcome.IGNORE);
      scene.world.runFor(50 * MILLIS);
    }
    scene.finish();
    long peak = scene.world.meters().peak("gridfold_backlog_chunks");
    assertTrue(peak < 1_000, peak + " chunks");
    assertEquals(0, scene.world.meters().count("gridfold_tile_copies_total"));
  }

  private static long bufferBytes(Member node) {
    SimDisk disk = node.host().disk();
    return disk.paths().stream()
        .filter(path -> path.startsWith("intake/"))
        .mapToLong(disk::sizeBytes)
        .sum();
  }
}
