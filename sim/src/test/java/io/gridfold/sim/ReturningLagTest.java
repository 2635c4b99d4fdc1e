package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.merge.MergeMessage;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A returning node's merge lag counts the time that it missed, whatever its own clock says. */
final class ReturningLagTest {
  private static final String WARNING = "still catching up";

  @ParameterizedTest
  @ValueSource(longs = {0, -3_600_000})
  void itSaysHowFarTheNodeIsBehind(long skewMillis) {
    var scene = new Scene(1, Settings.standard(256 << 20).with("checkpointNanos", SECONDS), 3);
    Member gateway = scene.rig.health().inLedger("leader").getFirst();
    Member late = scene.rig.health().inLedger("member").getFirst();
    scene.write(gateway, scene.newReadings(7));
    scene.awaitTrim();
    scene.rig.cluster().holdDown(late);
    late.host().crash();
    for (int second = 0; second < 45; second++) {
      scene.write(gateway, scene.newReadings(7));
      scene.world.runFor(SECONDS);
    }
    scene.swallow(
        (to, message) -> to.equals(late.host()) && message instanceof MergeMessage.Slices);
    late.host().skewWallClock(skewMillis);
    scene.rig.cluster().release(late);
    scene.world.runFor(5 * SECONDS);
    long lagMs = scene.rig.health().of(late).orElseThrow().mergeLagMs();
    assertTrue(45_000 < lagMs && lagMs < 55_000, lagMs + " ms");
    assertTrue(scene.rig.health().warns(WARNING));

    scene.swallow((_, _) -> false);
    scene.rig.health().await();
    scene.world.runFor(2 * SECONDS);
    assertEquals(0, scene.rig.health().of(late).orElseThrow().mergeLagMs());
    assertFalse(scene.rig.health().warns(WARNING));
  }
}
