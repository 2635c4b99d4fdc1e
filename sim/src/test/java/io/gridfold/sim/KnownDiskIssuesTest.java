package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.cluster.Member;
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
}
