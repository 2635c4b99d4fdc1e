package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.ForkScene.LIVE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A start that cannot read the ledger's log waits before it goes on, and keeps the file. */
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
    assertEquals(List.of(), ForkScene.paths(node, "ledger/.*unreadable"));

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

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "3, false", "3, true"})
  void aLongErrorOnAMajorityCostsNoLog(int struck, boolean reboot) {
    var scene = new ForkScene(1, 3);
    List<Member> some = scene.nodes.subList(0, struck);
    for (Member node : some) {
      restart(node, reboot);
      node.host().disk().makeUnreadable("ledger/log");
    }
    scene.world.runFor(20 * SECONDS);
    // As a supervisor might, within the error.
    some.forEach(node -> restart(node, reboot));
    scene.world.runFor(20 * SECONDS);
    some.forEach(UnreadableLogTest::endTheError);
    some.forEach(node -> restart(node, reboot));
    scene.assertServe(scene.nodes);
    assertEquals(List.of(), scene.stops);
  }

  @Test
  void aMajorityServesWithNoRestartOnceALongErrorHasPassed() {
    var scene = new ForkScene(1, 3);
    List<Member> two = scene.nodes.subList(0, 2);
    two.forEach(UnreadableLogTest::rebootWithTheError);
    scene.world.runFor(20 * SECONDS);
    two.forEach(UnreadableLogTest::endTheError);
    scene.assertServe(scene.nodes);
  }

  @ParameterizedTest
  @CsvSource({"2, 2, false", "3, 2, false", "3, 3, false", "3, 3, true", "5, 3, true"})
  void soItDoesWhateverItsSizeAndSaysWhyItWaits(int nodes, int struck, boolean reboot) {
    var scene = new ForkScene(1, nodes);
    List<Member> some = scene.nodes.subList(0, struck);
    for (Member node : some) {
      restart(node, reboot);
      node.host().disk().makeUnreadable("ledger/log");
    }
    scene.world.runFor(20 * SECONDS);
    assertTrue(some.getFirst().waitsWith("goes on by itself once the file can be read"));
    some.forEach(UnreadableLogTest::endTheError);
    scene.assertServe(scene.nodes);
    scene.health.await();
    assertEquals(List.of(), scene.stops);
  }

  /** The other's error passes last, so the trial's log is never replaced by a leader's. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aTrialsLogThatIsTakenBackIsKeptOutAsAtAStart(int laterSeconds) {
    var scene = new ForkScene(1, 2);
    scene.nodes.forEach(scene::stop);
    ForkScene.putBack(scene.nodes.getLast(), ".*", scene.runTrial(0).getLast(), true);
    scene.nodes.forEach(UnreadableLogTest::rebootWithTheError);
    scene.nodes.forEach(scene.cluster::release);
    scene.world.runFor(20 * SECONDS);
    endTheError(scene.nodes.getLast());
    scene.world.runFor(laterSeconds * SECONDS);
    endTheError(scene.nodes.getFirst());
    for (int second = 0; second < 5; second++) {
      scene.world.runFor(SECONDS);
      scene.nodes.forEach(one -> assertEquals(scene.due, scene.sum(one).orElse(scene.due)));
    }
    assertTrue(scene.nodes.getFirst().waitsWith("never made"));
  }

  @Test
  void aLogThatWasGivenUpStaysSoForThatStart() {
    var scene = new ForkScene(1, 1);
    Member node = scene.nodes.getFirst();
    rebootWithTheError(node);
    scene.world.runUntil(
        () -> !ForkScene.paths(node, "ledger/.*unreadable").isEmpty(), 30 * SECONDS);
    long starts = node.host().starts();
    endTheError(node);
    scene.assertServe(scene.nodes);
    assertEquals(starts + 1, node.host().starts(), "it ran on a log that its start had not seen");
  }

  @Test
  void aKeptLogIsSalvaged(@TempDir Path dir) throws IOException {
    var scene = new ForkScene(1, 1);
    Member node = scene.nodes.getFirst();
    rebootWithTheError(node);
    scene.world.runFor(15 * SECONDS);
    scene.stop(node);
    endTheError(node);
    var losses = new ArrayList<String>();
    assertEquals(
        Map.of("d", scene.due), ForkScene.salvage(List.of(ForkScene.save(node, dir)), losses));
    assertEquals(List.of(), losses);
  }

  private static void restart(Member node, boolean reboot) {
    if (reboot) {
      node.host().reboot();
    } else {
      node.host().crash();
    }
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
