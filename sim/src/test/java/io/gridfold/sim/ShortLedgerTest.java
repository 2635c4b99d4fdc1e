package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.client.Rig;
import io.gridfold.sim.client.Workload;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.fault.OnlyDisk;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A ledger that nobody can make good never passes for a shorter history. */
class ShortLedgerTest {
  private static final String LOG = "ledger/log";

  /** A sole founder under load, alone or with two nodes that wait to join it. */
  private static final class Run {
    final World world;
    final Rig rig;
    final Member founder;
    final SimDisk disk;
    final OnlyDisk only;
    final SimDisk.Image early;

    Run(long seed, int joiners) {
      world = new World(seed);
      rig = Rig.start(world, Settings.tiny(), 1, 1);
      founder = rig.anyNode();
      disk = founder.host().disk();
      only = new OnlyDisk(rig, founder);
      rig.health().await();
      for (int i = 1; i <= joiners; i++) {
        rig.cluster().join("m" + i, List.of(founder.host().id())).host().disk().allowStops(_ -> {});
      }
      early = disk.snapshot();
      new Workload(rig.cluster(), rig.client(), rig.history());
      world.runFor(4 * SECONDS);
      rig.cluster().members().forEach(member -> member.host().losePower());
    }

    /** The nodes are started again and again meanwhile, and the clients go on asking. */
    void assertStopsForGoodAndDeletesNothing(String reason) {
      List<String> before = data();
      long cut = rig.history().highestCut();
      List<String> stops = only.await();
      world.runFor(20 * SECONDS);
      assertTrue(stops.getFirst().contains(reason), stops.toString());
      assertEquals(cut, rig.history().highestCut());
      assertEquals(before, data());
      rig.history().check();
    }

    private List<String> data() {
      return rig.cluster().members().stream()
          .flatMap(member -> {
            SimDisk held = member.host().disk();
            return held.paths().stream()
                .filter(path -> path.matches("(tiles|intake)/(?!stamp-).*|identity"))
                .map(path -> member + " " + path + " " + held.sizeBytes(path));
          })
          .toList();
    }
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFlippedBitInTheLogStopsASoleFounder(long seed) {
    var run = new Run(seed, seed % 2 == 0 ? 0 : 2);
    run.disk.flipBit(LOG);
    run.assertStopsForGoodAndDeletesNothing(LOG);
  }

  @Test
  void soDoesALogThatIsGone() {
    var run = new Run(1, 0);
    run.disk.loseFile(LOG);
    run.assertStopsForGoodAndDeletesNothing(LOG);
  }

  @Test
  void soDoesAnOldLog() {
    var run = new Run(1, 0);
    run.disk.rollBack(LOG, run.early);
    run.assertStopsForGoodAndDeletesNothing(LOG);
  }

  @Test
  void anOldLedgerThatKnowsEveryTileAndStreamIsGivenAwayByACut() {
    var scene = new Scene(1, Scene.oneTile(), 1);
    Member node = scene.rig.anyNode();
    var only = new OnlyDisk(scene.rig, node);
    scene.write(node, scene.newReadings(10));
    scene.awaitTrim();
    SimDisk disk = node.host().disk();
    SimDisk.Image early = disk.snapshot();
    scene.feed(node, 3 * SECONDS);
    scene.awaitTrim();
    node.host().losePower();
    disk.rollBack(LOG, early);
    disk.rollBack("ledger/reach", early);
    assertTrue(only.await().getFirst().contains("this folder has cut"));
    // Each start adds cuts, so the ledger is soon as long as the one that was lost.
    assertFalse(scene.world.runUntil(node::isReady, 300 * SECONDS));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anOldLedgerIsGivenAwayByTheRestOfTheFolder(long seed) {
    var run = new Run(seed, seed % 2 == 0 ? 0 : 2);
    run.disk.rollBack(LOG, run.early);
    run.disk.rollBack("ledger/reach", run.early);
    run.assertStopsForGoodAndDeletesNothing("the ledger has lost its newest entries");
  }
}
