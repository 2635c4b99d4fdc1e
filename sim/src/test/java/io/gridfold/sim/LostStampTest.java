package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.ledger.LeaderMessage.Join;
import io.gridfold.sim.cluster.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All members reboot while only the leader's log has the last start of one of them. */
final class LostStampTest {
  private final ForkScene scene = new ForkScene(1, 3);
  private final Member node = scene.health.inLedger("member").getFirst();

  @Test
  void allServeIfTheFoldersAreSound() {
    rebootAmidARegistration();
    scene.assertServe(scene.nodes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allServeThoughOneStampOfThatStartIsLost(boolean last) {
    List<String> stamps = rebootAmidARegistration();
    node.host().disk().loseFile(last ? stamps.getLast() : stamps.getFirst());
    scene.world.runFor(10 * SECONDS);
    assertFalse(node.waitsWith("never made"), node + " is taken for an old folder");
    scene.assertServe(scene.nodes);
  }

  @Test
  void withNoTraceOfThatStartAllServeOnceItsFolderIsEmptied() {
    rebootAmidARegistration().forEach(node.host().disk()::loseFile);
    scene.world.runFor(10 * SECONDS);
    assertTrue(node.waitsWith("never made"), "it follows a ledger that may be a trial's");
    node.host().crash();
    node.host().disk().wipe();
    scene.assertServe(scene.nodes);
  }

  @Test
  void allServeThoughThatStartFollowsManyThatNeverRegistered() {
    scene.world.network().setFilter((from, _, _) -> !from.equals(node.host()));
    for (int start = 0; start < 16; start++) {
      node.host().crash();
      assertTrue(scene.world.runUntil(node.host()::isUp, 10 * SECONDS));
      scene.world.runFor(100 * MILLIS);
    }
    rebootAmidARegistration();
    scene.world.runFor(10 * SECONDS);
    assertFalse(node.waitsWith("never made"), node + " is taken for an old folder");
    scene.assertServe(scene.nodes);
  }

  /** Gives the paths of that start's stamp and its copy in the ledger's part. */
  private List<String> rebootAmidARegistration() {
    Member leader = scene.health.inLedger("leader").getFirst();
    var older = ForkScene.paths(node, "ledger/stamp-.*");
    var asked = new AtomicBoolean();
    scene
        .world
        .network()
        .setFilter((from, _, message) -> {
          if (message instanceof Join) {
            asked.set(true);
          }
          return !(asked.get() && from.equals(leader.host()));
        });
    node.host().crash();
    assertTrue(scene.world.runUntil(asked::get, 10 * SECONDS), "it never asks to join");
    scene.world.runFor(100 * MILLIS);
    scene.nodes.forEach(member -> member.host().reboot());
    scene.world.network().setFilter((_, _, _) -> true);
    var added = new ArrayList<>(ForkScene.paths(node, "ledger/stamp-.*"));
    added.removeAll(older);
    assertEquals(2, added.size());
    return added;
  }
}
