package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.intake.IntakeMessage.Append;
import io.gridfold.intake.IntakeMessage.Appended;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Nine nodes each write a stream, and one of them says that its searches wait for a core. */
final class BusyWriterTest {
  private final Scene scene = new Scene(1, Feed.settings().with("prefixRowsPerSecond", 200), 9);
  private final Map<Integer, Integer> batches = new HashMap<>();

  @Test
  void itGetsFewBatchesUntilItHasRoomAgain() {
    var feed = new Feed(scene.rig, "d", scene.nodes(), Feed.USUAL_ROWS_PER_SECOND, 0);
    count(-1);
    count(-1);
    assertEquals(9, batches.size());
    int busy = batches.keySet().iterator().next();

    count(busy);
    count(busy);
    assertTrue(shareOf(busy) < 0.25, batches::toString);

    count(-1);
    count(-1);
    count(-1);
    assertTrue(shareOf(busy) > 0.6, batches::toString);
    assertEquals(0, feed.refused(), feed::toString);
  }

  /** Counts each stream's batches for a while, in which one's writer reports a long wait. */
  private void count(int busy) {
    batches.clear();
    scene
        .world
        .network()
        .setWrapper((_, message) -> {
          if (message instanceof Append append) {
            batches.merge(append.stream(), 1, Integer::sum);
          }
          return message instanceof Appended reply && reply.stream() == busy
              ? new Appended(
                  reply.batch(),
                  busy,
                  reply.cut(),
                  reply.refusedBy(),
                  reply.overloaded(),
                  20 * MILLIS)
              : message;
        });
    scene.world.runFor(5 * SECONDS);
  }

  /** As a part of an even share. */
  private double shareOf(int stream) {
    return 9.0 * batches.getOrDefault(stream, 0) / batches.values().stream().mapToInt(n -> n).sum();
  }
}
