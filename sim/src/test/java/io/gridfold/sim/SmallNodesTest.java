package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Settings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The simulation compiles nothing. {@code cold-nodes-recover} shows the gain on real nodes. */
class SmallNodesTest {
  @ParameterizedTest
  @CsvSource({"13, 120", "12, 120", "13, 300"})
  void nodesOfAnyNumberAndSizeKeepAHotIndex(int nodes, long memoryMib) {
    var scene = new Scene(1, Settings.standard(memoryMib << 20), nodes);
    var feed = new Feed(scene.rig, "d", scene.nodes(), Feed.USUAL_ROWS_PER_SECOND, 0);
    scene.world.runFor(8 * SECONDS);
    feed.stop();
    assertTrue(scene.world.meters().peak("gridfold_hot_bytes") > 0);
    scene.ask(scene.rig.anyNode());
    assertTrue(scene.rig.history().check().exact() > 0);
  }
}
