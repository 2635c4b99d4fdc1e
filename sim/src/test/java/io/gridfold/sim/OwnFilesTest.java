package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.ForkScene.LIVE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import org.junit.jupiter.api.Test;

/** One node of three must stay up whatever happens to its own files, but for a failed sync. */
final class OwnFilesTest {
  private static final String EXITS = "it exits over its own files";

  private final ForkScene scene = new ForkScene(1, 3);
  private final Member node = scene.nodes.getLast();

  @Test
  void aNodeOutlivesTheLossOfItsLog() {
    node.host().crash();
    node.host().disk().loseFile("ledger/log");
    assertStaysUp();
  }

  @Test
  @ExpectedToFail(EXITS)
  void aNodeOutlivesADisksError() {
    node.host().disk().failNextCreation();
    assertStaysUp();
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
  @ExpectedToFail(EXITS)
  void aStartOutlivesAFolderOfAnotherFork() {
    putInFromATrial(".*", 0);
    assertStaysUp();
  }

  @Test
  @ExpectedToFail(EXITS)
  void aStartOutlivesFilesThatAreAheadOfTheLedger() {
    putInFromATrial("tiles/.*", 200);
    assertStaysUp();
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
    assertEquals(starts, node.host().starts(), EXITS);
    scene.assertServe(scene.nodes);
  }
}
