package io.gridfold.control.policy;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.control.FakeLeader;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.FeatureLevel;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import io.gridfold.tile.replica.Holdings;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three nodes search eight closed tiles with 1.6 cores each, while three others are idle. */
class CoolingTilesTest {
  private final FakeLeader leader = new FakeLeader();
  private final ClusterMap map = leader.context.map();
  private final List<NodeId> nodes =
      Stream.of("a", "b", "c", "d", "e", "f").map(NodeId::new).toList();

  @ParameterizedTest
  @CsvSource({"1, false", "120, true"})
  void aTileThatTheWindowsAreLeavingIsNotCopiedForItsHeat(int minutesClosed, boolean copied) {
    leader.nowNanos = 24 * 3_600 * SECONDS;
    long closedMillis = (leader.nowNanos - minutesClosed * 60L * SECONDS) / MILLIS;
    leader.commit(draft -> {
      nodes.forEach(node -> draft.nodes.add(FakeLeader.node(node, node.name(), 13_312)));
      int dataset = draft.addDataset("cars", 0, 0);
      for (long until = closedMillis - 7; until <= closedMillis; until++) {
        List<Box> boxes = List.of(Box.ALL.during(until - 1, until));
        draft.addLayer(dataset, Tile.Stage.FIRST, boxes, () -> nodes.subList(0, 3));
      }
    });
    var policy = new ReplicaPolicy(leader.context, leader.heartbeats, leader.absences);
    boolean began = false;
    for (int second = 0; second < 60; second++) {
      leader.nowNanos += SECONDS;
      report(second * SECONDS / 5);
      leader.commit(policy::plan);
      began |= map.tiles().stream().anyMatch(tile -> !tile.incoming().isEmpty());
    }

    assertEquals(copied, began);
  }

  private void report(long searchNanos) {
    for (NodeId node : nodes) {
      var loads =
          map.tiles().stream()
              .filter(tile -> tile.replicas().contains(node))
              .map(tile -> new Holdings.Load(tile.id(), 1_000, 1_000, 0, 0, searchNanos, true))
              .toList();
      leader.beat(node, FeatureLevel.NEWEST, loads, List.of());
    }
  }
}
