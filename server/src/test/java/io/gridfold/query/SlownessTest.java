package io.gridfold.query;

import static io.gridfold.env.Tuning.MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.NodeId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlownessTest {
  private static final List<NodeId> NODES =
      List.of(new NodeId("n1"), new NodeId("n2"), new NodeId("n3"));

  private final Slowness slowness = new Slowness();

  @Test
  void aReplicaThatTakesTwiceAsLongWinsAQuarterAsOftenAndTheOthersKeepTheirKeys() {
    List<NodeId> before = winners();
    NODES.forEach(node -> assertEquals(3_000, Collections.frequency(before, node), 200));
    answer(NODES.getFirst(), 2 * MILLIS);
    List<NodeId> after = winners();
    assertEquals(1_000, Collections.frequency(after, NODES.getFirst()), 150);
    for (int key = 0; key < before.size(); key++) {
      assertTrue(
          before.get(key).equals(NODES.getFirst()) || before.get(key).equals(after.get(key)));
    }
  }

  @Test
  void aReplicaThatOwesManyAnswersIsAvoidedBeforeItGivesAny() {
    IntStream.range(0, 40).forEach(_ -> slowness.onAsked(NODES.getFirst()));
    assertTrue(Collections.frequency(winners(), NODES.getFirst()) < 200);
  }

  @Test
  void aPeerRelievesThisNodeOfNearlyAllKeysButOnlyWhileItIsMuchQuicker() {
    NodeId self = NODES.getFirst();
    NodeId peer = NODES.getLast();
    answer(self, 800 * MILLIS);
    answer(peer, 18 * MILLIS);
    assertEquals(950, (double) relieved(peer, self), 30);
    answer(peer, 400 * MILLIS);
    assertEquals(0, relieved(peer, self));
  }

  private long relieved(NodeId peer, NodeId self) {
    return IntStream.range(0, 1_000).filter(key -> slowness.relieves(peer, self, key)).count();
  }

  @Test
  void aSlowSpellIsForgotten() {
    List<NodeId> before = winners();
    answer(NODES.getFirst(), 5_000 * MILLIS);
    IntStream.range(0, 40).forEach(_ -> slowness.fade());
    assertFalse(slowness.fade());
    assertEquals(before, winners());
  }

  private void answer(NodeId node, long nanos) {
    for (int i = 0; i < 200; i++) {
      slowness.onAsked(node);
      slowness.onTook(node, nanos);
      slowness.onSettled(node);
    }
  }

  private List<NodeId> winners() {
    return IntStream.range(0, 9_000)
        .mapToObj(key ->
            Collections.min(NODES, Comparator.comparingDouble(node -> slowness.ticket(node, key))))
        .toList();
  }
}
