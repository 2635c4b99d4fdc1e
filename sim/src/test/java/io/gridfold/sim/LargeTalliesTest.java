package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Breakdown;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.check.Reading;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeTalliesTest {
  /** The searches have 8,192 words between them, and 3,000 values take 6,000. */
  @Test
  void oneTileMayTallyInTheRoomOfAllCores() {
    var scene = new Scene(1, Scene.oneTile().with("memoryBytes", 1L << 20), 3);
    for (int first = 0; first < 3_000; first += 100) {
      scene.write(
          scene.rig.anyNode(),
          IntStream.range(first, first + 100)
              .mapToObj(value -> new Reading("car", scene.world.nowMillis(), value, value, value))
              .toList());
    }
    scene.awaitTrim();
    var byValue = new Breakdown(true, false, new long[] {0, Box.FOREVER}, Breakdown.MOST_WORDS);
    for (var node : scene.nodes()) {
      var reply =
          node.service()
              .orElseThrow()
              .aggregate(scene.dataset.name(), List.of(Buckets.of(Box.ALL).with(null, byValue)));
      scene.world.runFor(SECONDS);
      assertTrue(reply.isDone());
      assertDoesNotThrow(reply::join);
    }
  }
}
