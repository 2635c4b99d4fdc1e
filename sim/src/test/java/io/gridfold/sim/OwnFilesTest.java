package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.ForkScene.LIVE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * One node of three stays up over its own files, but for a disk's error or another history. Then
 * the others go on.
 */
final class OwnFilesTest {
  private final ForkScene scene = new ForkScene(1, 3);
  private final Member node = scene.nodes.getLast();

  @Test
  void aNodeOutlivesTheLossOfItsLog() {
    node.host().crash();
    node.host().disk().loseFile("ledger/log");
    assertStaysUp();
  }

  @Test
  void aDisksErrorStopsOnlyItsNodeAndTheNextStartServes() {
    node.host().disk().failNextCreation();
    assertExitsAndTheOthersGoOn(0);
    assertEquals(List.of(), scene.stops);
    scene.assertServe(scene.nodes);
  }

  @Test
  void aStartOutlivesABadSectorInItsLog() {
    node.host().crash();
    node.host().disk().makeUnreadable("ledger/log");
    assertStaysUp();
  }

  @Test
  void aStartOutlivesABadSectorInTheReachOfItsTimeAlone() {
    node.host().crash();
    node.host()
        .disk()
        .rollBack("ledger/reach", new ForkScene(1, 1).nodes.getFirst().host().disk().snapshot());
    node.host().disk().makeUnreadable("ledger/reach");
    assertStaysUp();
  }

  @Test
  void soDoesAFolderOfAnotherFork() {
    putInFromATrial(".*", 0);
    assertExitsAndTheOthersGoOn(1);
    assertEquals(1, scene.stops.size(), scene.stops::toString);
    assertTrue(scene.stops.getFirst().contains("of another fork"), scene.stops::toString);
    scene.assertServe(scene.nodes);
  }

  @Test
  void filesThatAreAheadOfTheLedgerStopTheirNodeUntilItIsEmptied() {
    putInFromATrial("tiles/.*", 200);
    assertExitsAndTheOthersGoOn(1);
    assertTrue(scene.stops.getFirst().contains("lost its newest entries"), scene.stops::toString);
    scene.assertOnlyStopped(node);
    node.host().crash();
    node.host().disk().wipe();
    scene.assertServe(scene.nodes);
  }

  private void assertExitsAndTheOthersGoOn(int dueStarts) {
    List<Member> others = scene.nodes.subList(0, 2);
    List<Long> othersStarts = others.stream().map(other -> other.host().starts()).toList();
    long starts = node.host().starts() + dueStarts;
    for (int i = 0; i < 30; i++) {
      scene.write(others.get(i % 2), LIVE);
      others.forEach(other -> assertEquals(Optional.of(scene.due), scene.sum(other)));
      scene.world.runFor(SECONDS / 2);
    }
    assertTrue(node.host().starts() > starts, "it does not exit");
    assertEquals(othersStarts, others.stream().map(other -> other.host().starts()).toList());
  }

  private void putInFromATrial(String paths, int cuts) {
    SimDisk.Image trial = scene.runTrial(cuts).getLast();
    scene.write(node, LIVE);
    ForkScene.putBack(node, paths, trial, false);
  }

  private void assertStaysUp() {
    long starts = node.host().starts() + (node.host().isUp() ? 0 : 1);
    scene.write(scene.nodes.getFirst(), LIVE);
    scene.world.runFor(15 * SECONDS);
    assertEquals(starts, node.host().starts(), "it exits over its own files");
    scene.assertServe(scene.nodes);
  }
}
