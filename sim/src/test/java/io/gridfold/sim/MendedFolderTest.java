package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.ForkScene.LIVE;
import static io.gridfold.sim.ForkScene.putBack;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import org.junit.jupiter.api.Test;

/** A lone node stops over old readings' files, and its operator puts the newest folder back. */
class MendedFolderTest {
  @Test
  void aLoneNodeThatStoppedOverOldFilesTakesItsNewestFolder() {
    stopAndMend(false);
  }

  @Test
  void itDoesAfterAReboot() {
    stopAndMend(true);
  }

  private static void stopAndMend(boolean reboot) {
    var scene = new ForkScene(1, 1);
    Member node = scene.nodes.getFirst();
    SimDisk.Image old = node.host().disk().snapshot();
    node.host().crash();
    scene.write(node, LIVE);
    scene.world.runFor(5 * SECONDS);
    node.host().crash();
    SimDisk.Image newest = node.host().disk().snapshot();
    putBack(node, "tiles/.*", old, false);
    assertTrue(scene.world.runUntil(() -> !scene.stops.isEmpty(), 30 * SECONDS));

    putBack(node, ".*", newest, reboot);
    assertTrue(scene.world.runUntil(node::isReady, 30 * SECONDS), "it refuses its newest folder");
    scene.assertServe(scene.nodes);
  }
}
