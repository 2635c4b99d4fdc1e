package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.ClusterStatus;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A status that says that it is fresh is as fresh as an answer. */
class StaleStatusTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aLeaderThatWasReplacedWhileItWasPausedGivesNoOldStatusAsFresh(int seed) {
    var scene = new Scene(seed, Settings.tiny(), 3);
    Member leader = scene.rig.health().inLedger("leader").getFirst();
    Member other = scene.rig.health().inLedger("member").getFirst();
    leader.host().pause();
    scene.world.network().isolate(List.of(leader.host()));
    scene.world.runFor(3 * SECONDS);
    scene.write(other, scene.newReadings(5));
    long cut = scene.rig.history().highestCut();

    var asked = leader.service().orElseThrow().status();
    scene.world.network().heal();
    leader.host().resume();
    assertTrue(scene.world.runUntil(asked::isDone, 5 * SECONDS));
    ClusterStatus status = asked.join();
    assertFalse(status.fresh() && status.cut() < cut, status::toString);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aLeaderThatHasJustBeenCutOffGivesNoFreshStatus(int seed) {
    var scene = new Scene(seed, Settings.tiny(), 3);
    Member leader = scene.rig.health().inLedger("leader").getFirst();
    scene.world.network().isolate(List.of(leader.host()));
    var asked = leader.service().orElseThrow().status();
    assertTrue(scene.world.runUntil(asked::isDone, 5 * SECONDS));
    assertFalse(asked.join().fresh());
  }
}
