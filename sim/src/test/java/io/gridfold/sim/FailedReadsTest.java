package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Export;
import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.reading.Breakdown;
import io.gridfold.reading.Buckets;
import io.gridfold.tile.read.Aggregator;
import io.gridfold.tile.read.Scans;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches and scans throw where they give way, as a fault in their code would. */
class FailedReadsTest {
  private final Scene scene = new Scene(1, Scene.oneTile(), 3);
  private final List<RuntimeException> logged = new ArrayList<>();
  private int failuresLeft;

  @BeforeEach
  void plantTheFault() {
    scene.write(scene.rig.anyNode(), scene.newReadings(500));
    scene.awaitTrim();
    scene.world.expectFailedReads(logged::add);
    Turn.follow(() -> {
      if (failuresLeft > 0 && isInARead()) {
        failuresLeft--;
        throw new ArrayIndexOutOfBoundsException("planted");
      }
    });
  }

  @AfterEach
  void removeIt() {
    Turn.follow(() -> {});
  }

  private static boolean isInARead() {
    var readers = List.of(Aggregator.class.getName(), Scans.class.getName());
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> readers.contains(frame.getClassName())));
  }

  private CompletableFuture<?> read(boolean export) {
    Service service = scene.nodes().getFirst().service().orElseThrow();
    var bySensor = new Breakdown(false, true, new long[] {0, Box.FOREVER}, Breakdown.MOST_WORDS);
    CompletableFuture<?> reply =
        export
            ? service.exportAll().thenCompose(Export::next)
            : service.aggregate(
                scene.dataset.name(), List.of(Buckets.of(Box.ALL).with(null, bySensor)));
    scene.world.runFor(SECONDS);
    return reply;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadThatFailsOnEveryReplicaFailsAtOnceAndEndsNoNode(boolean export) {
    failuresLeft = Integer.MAX_VALUE;
    Refusal refusal = assertInstanceOf(Refusal.class, read(export).exceptionNow());
    assertEquals(Refusal.Reason.FAILED, refusal.reason());
    assertTrue(logged.size() >= 3 && logged.size() <= 6, logged.toString());
    failuresLeft = 0;
    scene.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherReplicaAnswersForOneThatFails(boolean export) {
    failuresLeft = 2;
    assertNotNull(read(export).resultNow());
    assertEquals(2, logged.size());
    scene.finish();
  }
}
