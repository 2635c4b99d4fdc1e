package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import io.gridfold.tile.TileMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member runs, but its disk keeps it out of Raft. Another must soon be free to restart. */
final class StalledMemberTest {
  private Scene scene;
  private Health health;
  private Member leader;
  private Member faulty;
  private Member other;

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void oneWhoseDiskStandsStillIsUnreadyAndIsDroppedOrReplaced(int nodes) {
    start(nodes);
    faulty.host().setSyncNanos(1_000 * SECONDS);
    scene.feed(leader, 20 * SECONDS);
    assertFalse(faulty.isReady());
    restartTheOther();
  }

  @Test
  void oneWhoseDiskIsFullIsReplaced() {
    start(4);
    faulty.host().disk().fill(0);
    scene.feed(leader, 20 * SECONDS);
    restartTheOther();
    faulty.host().disk().makeRoom();
    scene.finish();
  }

  @Test
  void aDrainThatWaitsForAHungMemberIsPaused() {
    start(4);
    Member drained =
        scene.replicas().stream().filter(node -> !node.equals(faulty)).findAny().orElseThrow();
    faulty.host().hangOneDiskCall();
    scene.swallow((to, message) ->
        to.equals(faulty.host())
            && (message instanceof TileMessage.Verify || message instanceof TileMessage.FileBytes));
    scene.rig.insist("a drain", outcome -> scene.rig.client().drain(leader, drained, outcome));
    health.await(() -> health.warns("its drain is paused"), "the drain neither ends nor pauses");
    scene.write(drained, scene.newReadings(5));
  }

  private void start(int nodes) {
    scene = new Scene(1, Scene.oneTile(), nodes);
    health = scene.rig.health();
    leader = health.inLedger("leader").getFirst();
    faulty = health.inLedger("member").getFirst();
    other = health.inLedger("member").getLast();
    scene.write(leader, scene.newReadings(5));
  }

  private void restartTheOther() {
    other.host().reboot();
    assertTrue(scene.world.runUntil(other::isReady, 30 * SECONDS), "the restart waits");
    scene.write(other, scene.newReadings(5));
    scene.export(other);
    scene.rig.history().check();
  }
}
