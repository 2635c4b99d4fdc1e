package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.ForkScene.LIVE;
import static io.gridfold.sim.ForkScene.OTHER;
import static io.gridfold.sim.ForkScene.putBack;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.sim.cluster.Member;
import org.junit.jupiter.api.Test;

/** Readings of two forks meet by ways that carry no chain. */
final class MixedForksTest {
  /** Both forks have given the same ids to their first chunk, which is still in the buffer. */
  @Test
  @ExpectedToFail("it mixes the forks")
  void aBuffersFileOfAnotherForkIsInNoAnswer() {
    var scene = new ForkScene(1, 1);
    Member node = scene.nodes.getFirst();
    var older = scene.copy(scene.nodes);
    scene.restartVotersOn(older);
    scene.write(node, OTHER);
    node.host().crash();
    var other = scene.copy(scene.nodes).getFirst();
    scene.restartVotersOn(older);
    scene.write(node, LIVE);
    putBack(node, "intake/.*log", other, false);
    scene.world.runFor(10 * SECONDS);
    assertEquals(scene.due, scene.sum(node).orElse(scene.due), "it mixes the forks");
  }
}
