package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.fault.SlowSearches;
import io.gridfold.sim.fault.Swamp;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchGapTest {
  private final Scene scene = new Scene(1, Feed.settings(), 3);

  @Test
  void busyNodesMakeFewerCutsAndQuickenAgainAfterwards() {
    var feed = new Feed(scene.rig, "d", scene.nodes(), Feed.USUAL_ROWS_PER_SECOND, 0);
    scene.world.runFor(SECONDS);
    long easyCuts = cutsInASecond(0);

    SlowSearches.start(scene.world, Integer.MAX_VALUE, 2 * MILLIS);
    cutsInASecond(1_000);
    cutsInASecond(1_000);
    long busyCuts = cutsInASecond(1_000);

    assertTrue(busyCuts < easyCuts / 3, () -> busyCuts + " against " + easyCuts);
    assertTrue(feed.millis(1) < 100, feed::toString);

    scene.world.runFor(3 * SECONDS);
    assertTrue(cutsInASecond(0) > 0.9 * easyCuts);
    assertEquals(0, feed.refused());
  }

  @Test
  void soDoNodesThatAreBusyWithRows() {
    var feed = new Feed(scene.rig, "d", scene.nodes(), Feed.USUAL_ROWS_PER_SECOND, 0);
    scene.world.runFor(SECONDS);
    long easyCuts = cutsInASecond(0);

    new Swamp(scene.world, scene.world.hosts(), 3 * Feed.USUAL_ROWS_PER_SECOND / 2);
    scene.world.runFor(2 * SECONDS);
    long busyCuts = cutsInASecond(0);

    assertTrue(busyCuts < easyCuts / 3, () -> busyCuts + " against " + easyCuts);
    assertEquals(0, feed.refused());
  }

  private long cutsInASecond(int queries) {
    long before = scene.rig.history().highestCut();
    List<Buckets> corner = List.of(Buckets.of(new Box(0, 1, 0, 1, 0, Box.FOREVER)));
    for (int millis = 0; millis < 1_000; millis++) {
      if (millis < queries) {
        scene
            .rig
            .client()
            .aggregate(
                scene.rig.anyNode(),
                scene.dataset,
                corner,
                Scrutiny.CUT_ONLY,
                _ -> {},
                Outcome.IGNORE);
      }
      scene.world.runFor(MILLIS);
    }
    return scene.rig.history().highestCut() - before;
  }
}
