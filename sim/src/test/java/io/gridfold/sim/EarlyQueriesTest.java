package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.node.Node;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Clients that do not wait for a node to be ready, as after a power loss. */
class EarlyQueriesTest {
  private static final int BURST = 1_000;

  private final Scene scene = new Scene(1, Settings.standard(2L << 30), 3);
  private final Member member = scene.nodes().getLast();

  @Test
  void untilItIsReadyItTakesAFewAtATimeAndRefusesTheRestAtOnce() {
    scene.write(member, scene.newReadings(100));
    var started = new ArrayList<Node>();
    member.prepareWith(node -> {
      node.beginWarmUp(_ -> {});
      started.add(node);
    });
    member.host().crash();
    scene.world.runFor(10 * SECONDS);
    assertFalse(member.isReady());

    long taken = answeredOfABurst();
    assertTrue(taken > 0 && taken < BURST / 2, taken + " were taken");
    assertEquals(taken, answeredOfABurst());

    started.getLast().endWarmUp();
    assertEquals(BURST, answeredOfABurst());
  }

  private long answeredOfABurst() {
    var everything = List.of(Buckets.of(Box.ALL));
    var answers = new ArrayList<CompletableFuture<?>>();
    member
        .host()
        .run(() ->
            Stream.generate(() -> member.service().orElseThrow().aggregate("d", everything))
                .limit(BURST)
                .forEach(answers::add));
    scene.world.runFor(SECONDS);
    assertTrue(answers.stream().allMatch(CompletableFuture::isDone));
    return answers.stream().filter(answer -> !answer.isCompletedExceptionally()).count();
  }
}
