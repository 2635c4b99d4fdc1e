package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.MergeStage;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.cluster.Settings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Folding stops on every node for 30 seconds. Rows and memory are about a hundredth. */
class StoppedFoldingTest {
  private static final int STOP_SECONDS = 30;
  private static final long ROWS = (long) STOP_SECONDS * Feed.USUAL_ROWS_PER_SECOND;

  private long mostRowsBuffered;

  @Test
  void theFeedGoesOnWhileAllItsRowsWait() {
    stopFolding(
        Feed.settings().with("memoryBytes", 64L << 20).with("checkpointNanos", 120 * SECONDS));
    assertTrue(mostRowsBuffered > 0.99 * ROWS, () -> mostRowsBuffered + " rows waited");
  }

  @Test
  void checkpointsTakeTheRowsThatMemoryCannotHold() {
    stopFolding(
        Feed.settings().with("memoryBytes", 16L << 20).with("checkpointNanos", 120 * SECONDS));
    assertTrue(
        mostRowsBuffered > ROWS / 8 && mostRowsBuffered < ROWS / 2,
        () -> mostRowsBuffered + " rows waited");
  }

  private void stopFolding(Settings settings) {
    var scene = new Scene(1, settings, 3);
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    var stop = Duration.ofSeconds(STOP_SECONDS + 1);
    scene.nodes().forEach(node -> node.service().orElseThrow().pauseMerging(MergeStage.FOLD, stop));
    var feed = new Feed(scene.rig, "d", scene.nodes(), Feed.USUAL_ROWS_PER_SECOND, 0);
    for (int asked = 0; asked < STOP_SECONDS / 3; asked++) {
      scene.world.runFor(3 * SECONDS);
      ask(scene);
    }
    scene.world.runFor(3 * SECONDS);
    feed.stop();
    assertEquals(0, feed.refused(), feed::toString);
    assertTrue(feed.millis(1) <= 200, feed::toString);
    scene.ask(scene.rig.anyNode());
    assertTrue(scene.rig.history().check().exact() > STOP_SECONDS / 3);
  }

  private void ask(Scene scene) {
    var corner = new Box(0, 500_000, 0, 500_000, 0, Box.FOREVER);
    scene
        .rig
        .client()
        .aggregate(
            scene.rig.anyNode(),
            scene.dataset,
            List.of(Buckets.of(Box.ALL), Buckets.of(corner)),
            Scrutiny.WITNESS,
            answer ->
                mostRowsBuffered =
                    Math.max(mostRowsBuffered, answer.totals().getFirst().rowsBuffered()),
            answered -> assertTrue(answered, "a query was refused"));
  }
}
