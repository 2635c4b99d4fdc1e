package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.cluster.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node that takes a fast feed makes up searches, unless it gets real ones. */
class PracticeTest {
  private final Scene scene =
      new Scene(
          1,
          Scene.oneTile()
              .with("recentMillis", 3_600_000L)
              .with("hotBytes", 16L << 20)
              .with("cacheBytes", 64L << 20),
          1);
  private final Member node = scene.nodes().getFirst();

  @Test
  void itPractisesOnlyWhileNobodyAsks() {
    node.prepareWith(started -> started.rehearse(() -> {}));
    node.host().crash();
    scene.world.runFor(5 * SECONDS);

    feed(this::ask);
    assertEquals(0, practised());
    feed(() -> {});
    assertTrue(practised() > 0);
    scene.finish();
  }

  private void feed(Runnable between) {
    for (int i = 0; i < 200; i++, scene.world.runFor(20 * MILLIS)) {
      scene.write(node, scene.newReadings(400));
      if (i % 5 == 4) {
        between.run();
      }
    }
  }

  private void ask() {
    var all = List.of(Buckets.of(Box.ALL));
    scene.rig.insist(
        "a query",
        outcome ->
            scene
                .rig
                .client()
                .aggregate(node, scene.dataset, all, Scrutiny.SCAN, _ -> {}, outcome));
  }

  private long practised() {
    return scene.world.meters().count("gridfold_practice_searches_total");
  }
}
