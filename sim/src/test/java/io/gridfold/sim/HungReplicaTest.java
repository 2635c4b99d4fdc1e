package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.check.Reading;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node answers its peers, but the threads that read its files wait for a disk that hangs. */
class HungReplicaTest {
  private final Scene scene = new Scene(1, Settings.standard(2L << 30), 5);

  /** With many tiles, there are more shares to ask again than the retry budget would allow. */
  @ParameterizedTest
  @ValueSource(ints = {1, 90})
  void theOthersExportWithoutIt(int datasets) {
    for (int i = 0; i < datasets; i++) {
      var reading = new Reading("car", scene.world.nowMillis(), i, 0, 1);
      var batch = scene.rig.history().dataset("d" + i).newBatch(List.of(reading));
      scene.rig.insist(
          "a write", done -> scene.rig.client().write(scene.rig.anyNode(), batch, done));
    }
    scene.world.runFor(SECONDS);
    for (Member hung : scene.nodes()) {
      hung.host().hangHeavyPool();
      for (Member gateway : scene.nodes()) {
        var outcomes = new ArrayList<Boolean>();
        scene.rig.client().exportAll(gateway, outcomes::add);
        assertTrue(
            scene.world.runUntil(() -> !outcomes.isEmpty(), 5 * SECONDS), "no reply at " + gateway);
        if (!gateway.equals(hung)) {
          assertEquals(List.of(true), outcomes, hung + " fails an export at " + gateway);
        }
      }
      hung.host().crash();
      scene.rig.health().await();
    }
    scene.rig.history().check();
  }
}
