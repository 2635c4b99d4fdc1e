package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A tile that is still written takes longer to copy than the buffer waits for it. */
class SlowCopyTest {
  private static final Settings SETTINGS =
      Scene.oneTile().with("copyBytesPerSecond", 131_072L).with("bufferBytes", 32_768L);

  private final Scene scene = new Scene(1, SETTINGS, 4);

  @Test
  void itGetsItsThirdCopyWhileTheFeedGoesOn() {
    loseAReplicaUnderAFeed(1L << 30);
    assertTrue(scene.world.meters().count("gridfold_tile_copies_total") > 1, "one copy did it");
    scene.finish();
  }

  @Test
  @ExpectedToFail("healthy replicas")
  void evenOnADiskThatCannotHoldItTwice() {
    loseAReplicaUnderAFeed(3_000_000);
  }

  /** The tile grows from 1.1 to 2.6 MB meanwhile. */
  private void loseAReplicaUnderAFeed(long spareBytes) {
    for (int i = 0; i < 40; i++) {
      scene.write(scene.rig.anyNode(), scene.newReadings(100));
    }
    scene.awaitTrim();
    List<Member> replicas = scene.replicas();
    scene.nodes().stream()
        .filter(node -> !replicas.contains(node))
        .forEach(spare -> spare.host().disk().fill(spareBytes));
    scene.rig.cluster().remove(replicas.getLast());

    scene.feed(replicas.getFirst(), 30 * SECONDS);
    assertEquals(3, scene.status().tiles().getFirst().healthy().size(), "healthy replicas");
  }
}
