package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.ForkScene.LIVE;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.node.Assurances;
import io.gridfold.sim.cluster.Member;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member restarts while another is away, and is then lost and declared absent. */
final class AbsentAfterRestartsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void oldNewsSpendsTheWordOnlyOnce(int restarts) {
    var scene = new ForkScene(1, 3);
    Member away = scene.nodes.get(0);
    Member sound = scene.nodes.get(1);
    Member lost = scene.nodes.get(2);
    List<Member> two = List.of(away, sound);
    scene.cluster.holdDown(away);
    away.host().reboot();
    for (int i = 0; i < restarts; i++) {
      lost.host().crash();
      scene.write(lost, LIVE);
    }
    scene.stop(lost);
    scene.stop(sound);
    for (Member node : two) {
      node.assure(new Assurances(List.of(lost.host().id()), false, false));
      scene.cluster.release(node);
    }
    scene.world.runFor(20 * SECONDS);
    assertTrue(away.waitsWith("delete ledger/returned-" + lost));
    assertFalse(sound.waitsWith("A lone founder"));

    two.forEach(node -> node.host().crash());
    away.host().disk().loseFile("ledger/returned-" + lost);
    scene.assertServe(two);
  }
}
