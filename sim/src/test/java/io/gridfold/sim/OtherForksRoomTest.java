package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.ForkScene.paths;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node sets a tile's segments aside, and then has no room for the cluster's copy. */
class OtherForksRoomTest {
  private static final String SET_ASIDE = "tiles/set-aside/.*segment";

  private final ForkScene scene = new ForkScene(1, 3, Scene.oneTile().with("hotBytes", 0L));
  private final Member node = scene.nodes.getLast();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyStayOnlyIfTheyHaveReadingsOfTheirOwn(boolean fromATrial) {
    setAsideAndWait(fromATrial);
    assertEquals(fromATrial, !paths(node, SET_ASIDE).isEmpty());
    assertEquals(fromATrial, scene.health.warns("has set aside"));
    assertEquals(fromATrial, !node.isReady());
  }

  @Test
  void theNodeHealsOnceAnOperatorHasDeletedThose() {
    setAsideAndWait(true);
    scene.assertServe(scene.nodes.subList(0, 2));
    paths(node, "tiles/set-aside/.*").forEach(node.host().disk()::loseFile);
    scene.health.await();
    scene.assertServe(scene.nodes);
  }

  private void setAsideAndWait(boolean fromATrial) {
    SimDisk disk = node.host().disk();
    for (int i = 0; i < 600; i++) {
      scene.write(node, ForkScene.LIVE);
    }
    scene.world.runFor(10 * SECONDS);
    SimDisk.Image folder = fromATrial ? scene.runTrial(0).getLast() : disk.snapshot();
    scene.passCuts(node, 100);
    scene.write(node, ForkScene.LIVE);
    ForkScene.putBack(node, "tiles/.*", folder, true);
    paths(node, "tiles/(chain|stamp-).*").forEach(disk::loseFile);
    long tileBytes = paths(node, "tiles/.*").stream().mapToLong(disk::sizeBytes).sum();
    disk.fill(Scene.oneTile().tuning().reserveBytes() + tileBytes / 2);
    assertTrue(scene.world.runUntil(() -> !paths(node, SET_ASIDE).isEmpty(), 10 * SECONDS));

    scene.world.runFor(120 * SECONDS);
  }
}
