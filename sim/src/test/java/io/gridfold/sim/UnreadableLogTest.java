package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.ForkScene.LIVE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.sim.cluster.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start that cannot read the ledger's log waits before it gives that up. */
final class UnreadableLogTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anErrorThatPassesCostsNoLogThoughEveryMemberHasIt(int nodes) {
    var scene = new ForkScene(1, nodes);
    scene.nodes.forEach(UnreadableLogTest::rebootWithTheError);
    scene.world.runFor(9 * SECONDS);
    scene.nodes.forEach(UnreadableLogTest::endTheError);
    scene.assertServe(scene.nodes);
    assertEquals(List.of(), scene.stops);
  }

  @Test
  void aMemberRepairsALastingOneAndCountsAgain() {
    var scene = new ForkScene(1, 3);
    Member node = scene.nodes.getLast();
    long starts = node.host().starts();
    rebootWithTheError(node);
    scene.write(scene.nodes.getFirst(), LIVE);
    scene.health.await();
    assertEquals(List.of(), ForkScene.paths(node, "ledger/unreadable"));

    scene.stop(scene.nodes.getFirst());
    scene.write(node, LIVE);
    scene.assertServe(List.of(node));
    assertEquals(starts + 1, node.host().starts());
  }

  @Test
  void aLoneNodeNeverGivesItsLogUp() {
    var scene = new ForkScene(1, 1);
    Member node = scene.nodes.getFirst();
    rebootWithTheError(node);
    scene.world.runFor(30 * SECONDS);
    scene.assertNeverAnswers(node);
    endTheError(node);
    scene.assertServe(scene.nodes);
  }

  private static void rebootWithTheError(Member node) {
    node.host().reboot();
    node.host().disk().makeUnreadable("ledger/log");
  }

  /** Only one file of a disk is unreadable at a time. */
  private static void endTheError(Member node) {
    node.host().disk().makeUnreadable("no such file");
  }
}
