package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.ForkScene.LIVE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.node.Assurances;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The option {@code absent} stays in two members' files after the third has been replaced. */
final class AbsentTest {
  private final ForkScene scene = new ForkScene(1, 3);
  private final Member late = scene.nodes.get(0);
  private final Member harmed = scene.nodes.get(1);
  private final Member replaced = scene.nodes.get(2);
  private final List<Member> two = List.of(late, harmed);
  private SimDisk.Image beforeItsReturn;

  @BeforeEach
  void loseTheThirdAndReplaceIt() {
    scene.stop(replaced);
    replaced.host().disk().wipe();
    for (Member node : two) {
      node.assure(new Assurances(List.of(replaced.host().id()), false, false));
      node.host().losePower();
    }
    scene.assertServe(two);
    two.forEach(node -> node.host().losePower());
    scene.assertServe(two);
    beforeItsReturn = harmed.host().disk().snapshot();
    scene.cluster.release(replaced);
    scene.health.await();
  }

  @ParameterizedTest
  @ValueSource(strings = {"empty", "older", "old"})
  void oneBadDiskLosesNoWrite(String disk) {
    SimDisk.Image old = harmed.host().disk().snapshot();
    scene.world.network().isolate(List.of(late.host()));
    scene.write(harmed, LIVE);
    scene.stop(replaced);
    harmed.host().reboot();
    switch (disk) {
      case "empty" -> harmed.host().disk().wipe();
      case "older" -> harmed.host().disk().rollBack(beforeItsReturn);
      default -> harmed.host().disk().rollBack(old);
    }
    scene.world.network().heal();
    for (int start = 0; start < 2; start++) {
      scene.world.runFor(20 * SECONDS);
      assertEquals(scene.due, scene.sum(late).orElse(scene.due));
      assertTrue(harmed.waitsWith("absent no longer counts for " + replaced));
      harmed.host().reboot();
    }
    scene.cluster.release(replaced);
    scene.assertServe(scene.nodes);
  }

  @Test
  void theWordCanBeGivenAgain() {
    scene.stop(replaced);
    two.forEach(node -> node.host().losePower());
    scene.world.runFor(20 * SECONDS);
    for (Member node : two) {
      assertTrue(node.waitsWith("delete ledger/returned-" + replaced));
      node.host().crash();
      node.host().disk().loseFile("ledger/returned-" + replaced);
    }
    scene.assertServe(two);
  }
}
