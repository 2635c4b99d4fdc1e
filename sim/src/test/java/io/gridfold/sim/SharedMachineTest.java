package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.fault.Swamp;
import io.gridfold.tile.TileMessage.Verify;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The machine at fault has two of a tile's four replicas, as it has in the middle of a move. */
final class SharedMachineTest {
  private final Scene scene = new Scene(1, Feed.settings(), 4, 3);
  private final List<Member> shared = scene.rig.cluster().on("m0");
  private Feed feed;

  @BeforeEach
  void stopAMoveHalfWay() {
    var others = scene.nodes().stream().filter(node -> !shared.contains(node)).toList();
    feed = new Feed(scene.rig, "d", others, Feed.USUAL_ROWS_PER_SECOND, 0);
    scene.world.network().setFilter((_, _, message) -> !(message instanceof Verify));
    Member leaver = scene.replicas().stream().filter(shared::contains).findAny().orElseThrow();
    scene.rig.insist(
        "a drain", outcome -> scene.rig.client().drain(others.getFirst(), leaver, outcome));
    scene.rig.health().await(() -> scene.replicas().size() == 4, "the tile does not move");
    feed.startCounting();
  }

  @Test
  void itIsLeftBehindWhenSlow() {
    new Swamp(
        scene.world, shared.stream().map(Member::host).toList(), Feed.USUAL_ROWS_PER_SECOND / 10);
    assertUnharmed();
  }

  @Test
  void itsFullDiskRefusesNoWrite() {
    long freeBytes = Feed.settings().tuning().reserveBytes() / 2;
    shared.forEach(node -> node.host().disk().fill(freeBytes));
    assertUnharmed();
  }

  private void assertUnharmed() {
    scene.world.runFor(8 * SECONDS);
    feed.stop();
    assertEquals(4, scene.replicas().size());
    assertEquals(0, feed.refused(), feed::toString);
    assertTrue(feed.millis(0.5) <= 50, feed::toString);
  }
}
