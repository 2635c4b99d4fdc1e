package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.ForkScene.paths;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node returns with a folder from before it had stamps, on a disk that cannot hold it twice. */
class SetAsideRoomTest {
  private final Scene scene = new Scene(1, Scene.oneTile(), 3);
  private final Member node = scene.nodes().getLast();
  private final SimDisk disk = node.host().disk();

  @BeforeEach
  void setTheTileAside() {
    for (int i = 0; i < 40; i++) {
      scene.write(scene.nodes().getFirst(), scene.newReadings(100));
    }
    scene.awaitTrim();
    node.host().reboot();
    paths(node, "(tiles|intake)/(chain|stamp-).*").forEach(disk::loseFile);
    long tileBytes = paths(node, "tiles/.*").stream().mapToLong(disk.durable()::size).sum();
    disk.fill(Scene.oneTile().tuning().reserveBytes() + tileBytes / 2);
    assertTrue(
        scene.world.runUntil(() -> !paths(node, "tiles/set-aside/.*/why").isEmpty(), 10 * SECONDS));
  }

  @Test
  void aNodeWhoseOldFilesWereSetAsideHealsOnATightDisk() {
    assertHeals();
  }

  @Test
  void itDoesOnceThoseAreDeleted() {
    paths(node, ".*/set-aside/.*").forEach(disk::loseFile);
    assertHeals();
    scene.ask(node);
  }

  private void assertHeals() {
    scene.world.runFor(120 * SECONDS);
    assertTrue(
        node.isReady() && scene.status().tiles().getFirst().healthy().size() == 3,
        "the tile stays on two copies");
  }
}
