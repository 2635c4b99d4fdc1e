package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.ForkScene.LIVE;
import static io.gridfold.sim.ForkScene.putBack;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder from a trial reaches the live cluster before that has written again. */
final class EarlyTrialTest {
  private final ForkScene scene = new ForkScene(1, 3);

  /** 2,100 cuts take a snapshot. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "2, 100", "0, 2100"})
  void theOthersGoOnAndItIsSetAside(int stricken, int cuts) {
    Member node = startWithATrialsFolder(scene, stricken, cuts, false);
    scene.assertServe(scene.nodes);
    scene.health.await(() -> scene.health.warns(node.name() + " has set aside"), "no warning");
    scene.write(node, LIVE);
    scene.assertServe(scene.nodes);
    scene.assertOnlyStopped(node);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void afterARebootTheyWaitUntilItIsEmptied(int stricken) {
    Member node = startWithATrialsFolder(scene, stricken, 0, true);
    assertAllWaitOver(node);
    node.host().crash();
    node.host().disk().wipe();
    scene.assertServe(scene.nodes);
  }

  /** They see just the same, but for the addresses. */
  @Test
  void twoOldDisksBesideANewOneWaitUntilOneIsPutBack() {
    var old = scene.copy(scene.nodes);
    scene.nodes.forEach(node -> node.host().crash());
    scene.awaitReady(scene.nodes);
    scene.write(scene.nodes.getFirst(), LIVE);
    scene.world.runFor(2 * SECONDS);
    var newer = scene.copy(scene.nodes);
    scene.restartVotersOn(List.of(old.get(0), old.get(1), newer.get(2)));
    assertAllWaitOver(scene.nodes.getLast());
    putBack(scene.nodes.getFirst(), ".*", newer.getFirst(), false);
    scene.assertServe(scene.nodes);
  }

  @Test
  void aTrialsFolderDoesNotReplaceTheHistoryOfAPair() {
    var pair = new ForkScene(1, 2);
    startWithATrialsFolder(pair, 1, 0, false);
    Member sound = pair.nodes.getFirst();
    for (int second = 0; second < 30; second++) {
      pair.world.runFor(SECONDS);
      pair.sum(sound)
          .ifPresent(sum -> assertEquals(pair.due, sum, "it answers from the trial's history"));
    }
    String why = sound.service().orElseThrow().whyUnready();
    assertTrue(why.contains("on an empty one"), why);
    pair.nodes.getLast().host().crash();
    pair.nodes.getLast().host().disk().wipe();
    pair.assertServe(pair.nodes);
  }

  private static Member startWithATrialsFolder(
      ForkScene scene, int stricken, int cuts, boolean reboot) {
    scene.nodes.forEach(scene::stop);
    var trial = scene.runTrial(cuts);
    scene.nodes.forEach(node -> node.host().stop(reboot));
    putBack(scene.nodes.get(stricken), ".*", trial.get(stricken), reboot);
    scene.nodes.forEach(scene.cluster::release);
    return scene.nodes.get(stricken);
  }

  private void assertAllWaitOver(Member odd) {
    scene.world.runFor(20 * SECONDS);
    scene.nodes.forEach(node -> assertEquals(Optional.empty(), scene.sum(node)));
    String why = scene.nodes.get(1).service().orElseThrow().whyUnready();
    assertTrue(why.contains("start " + odd.name() + " on an empty one"), why);
  }
}
