package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs that old, damaged or full disks bring out. The README lists each. */
final class KnownDiskIssuesTest {
  private static final String STALE = "an answer lacks acknowledged readings";

  private Scene scene;

  /** Once that node is back, see {@link RevivalTest}. */
  @Test
  @ExpectedToFail(STALE)
  void norDoesAFounderWhileTheNodeThatKnowsBetterIsAway() {
    var fork = new LostHistory();
    scene = fork.scene;
    scene.nodes().forEach(node -> node.host().disk().allowStops(_ -> {}));
    fork.goOnWithoutTheLateNode(0);
    assertShowsNoFewerThan(12, fork.founder);
  }

  @Test
  void onceThatNodeIsBackItShowsNoLessThoughItHasOutrunItAndRestarted() {
    var fork = new LostHistory();
    scene = fork.scene;
    scene.nodes().forEach(node -> node.host().disk().allowStops(_ -> {}));
    fork.goOnWithoutTheLateNode(100);
    fork.founder.host().crash();
    scene.world.runFor(5 * SECONDS);
    scene.rig.cluster().release(fork.late);
    assertShowsNoFewerThan(12, fork.founder);
  }

  @Test
  void aReadyNodeOfAPairHasASoundCopy() {
    damageOneOfAPairAndEmptyTheOther(false);
  }

  @Test
  @ExpectedToFail("no sound copy is left")
  void theFirstReadyNodeOfARestartedPairHasASoundCopy() {
    damageOneOfAPairAndEmptyTheOther(true);
  }

  private void damageOneOfAPairAndEmptyTheOther(boolean bothRestart) {
    scene = new Scene(1, Scene.oneTile().with("copyBytesPerSecond", 1L << 12), 3);
    Member damaged = scene.nodes().get(0);
    Member emptied = scene.nodes().get(1);
    for (int i = 0; i < 40; i++) {
      scene.write(emptied, scene.newReadings(20));
    }
    scene.awaitTrim();
    stop(scene.nodes().get(2));
    scene.rig.health().awaitPair(scene.world.nowNanos());

    damaged.host().crash();
    if (bothRestart) {
      emptied.prepareWith(node -> node.beginWarmUp(_ -> {}));
      emptied.host().crash();
    }
    SimDisk disk = damaged.host().disk();
    disk.flipBit(
        disk.paths().stream().filter(path -> path.endsWith(".segment")).findFirst().orElseThrow());
    assertTrue(scene.world.runUntil(damaged::isReady, 600 * SECONDS));
    emptied.prepareWith(_ -> {});
    emptied.host().crash();
    emptied.host().disk().wipe();
    assertTrue(scene.world.runUntil(emptied::isReady, 120 * SECONDS), "no sound copy is left");
    scene.export(emptied);
    scene.rig.history().check();
  }

  /** A refusal passes, and so does a stop. Each batch has a marker beside its readings. */
  private void assertShowsNoFewerThan(long readings, Member node) {
    scene.world.runFor(30 * SECONDS);
    node.service()
        .ifPresent(service -> {
          var answer = service.aggregate(scene.dataset.name(), List.of(Buckets.of(Box.ALL)));
          assertTrue(
              scene.world.runUntil(() -> answer.isDone() || !node.host().isUp(), 5 * SECONDS));
          if (answer.isDone() && !answer.isCompletedExceptionally()) {
            assertEquals(readings, answer.join().totals().getFirst().count(0), STALE);
          }
        });
  }

  private void stop(Member node) {
    scene.rig.cluster().holdDown(node);
    node.host().crash();
  }
}
