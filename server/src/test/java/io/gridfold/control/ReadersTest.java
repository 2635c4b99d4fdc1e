package io.gridfold.control;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.control.policy.ReplicaPolicy;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import io.gridfold.tile.replica.Holdings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twelve nodes hold four tiles, and report whatever query time a test gives each tile. */
class ReadersTest {
  private final List<NodeId> nodes =
      IntStream.range(0, 12).mapToObj(i -> new NodeId("n" + i)).toList();
  private final Map<List<Object>, Long> queryNanos = new HashMap<>();
  private final FakeLeader leader = new FakeLeader();
  private final Context context = leader.context;

  ReadersTest() {
    leader.commit(draft -> {
      for (NodeId id : nodes) {
        draft.nodes.add(FakeLeader.node(id, id.name(), ""));
      }
      for (int i = 0; i < 4; i++) {
        List<NodeId> three = nodes.subList(3 * i, 3 * i + 3);
        draft.addLayer(
            draft.addDataset("d" + i, 0, 0), Tile.Stage.FIRST, List.of(Box.ALL), () -> three);
      }
    });
  }

  @Test
  void aTileThatIsHotForReadsDoublesItsReplicasAtOnceAndLosesThemWhenItCools() {
    List<Integer> sizes = run(20, 6, 0, 0, 0);
    assertEquals(List.of(3, 6), sizes.subList(0, 2));
    assertTrue(sizes.getLast() >= 9, sizes::toString);
    assertEquals(3, run(30, 0, 0, 0, 0).getLast());
  }

  @Test
  void noReaderIsAddedWhereEveryNodeIsAsBusy() {
    assertEquals(List.of(3), run(20, 6, 6, 6, 6));
  }

  @Test
  void aClosedTileWaitsForARebootUnlessItIsMuchRead() {
    NodeId away = nodes.getFirst();
    leader.commit(draft ->
        draft.nodes.add(
            new NodeInfo(
                away,
                "",
                "",
                away.name(),
                "",
                4,
                1,
                1,
                NodeInfo.Health.GIVEN_UP,
                false,
                false,
                null,
                0,
                null)));
    run(20, 0.1, 0, 0, 0);
    assertEquals(nodes.subList(0, 3), context.map().tile(1).holders());
    run(10, 0.6, 0, 0, 0);
    assertFalse(context.map().tile(1).holders().contains(away));
  }

  /** Gives the numbers of replicas that the first tile had in turn. */
  private List<Integer> run(int seconds, double... coresByTile) {
    var sizes = new ArrayList<Integer>();
    for (int second = 0; second < seconds; second++) {
      leader.nowNanos += SECONDS;
      nodes.forEach(node -> beat(node, coresByTile));
      leader.commit(new ReplicaPolicy(context, leader.heartbeats, leader.absences)::plan);
      sizes.add(context.map().tile(1).replicas().size());
    }
    return sizes.stream().distinct().toList();
  }

  private void beat(NodeId node, double[] coresByTile) {
    var loads = new ArrayList<Holdings.Load>();
    for (Tile tile : context.map().tiles()) {
      if (tile.replicas().contains(node)) {
        long nanos = (long) (coresByTile[tile.id() - 1] * 1e9 / tile.replicas().size());
        long sum = queryNanos.merge(List.of(node, tile.id()), nanos, Long::sum);
        loads.add(new Holdings.Load(tile.id(), 1_000, 0, 0, 1L << 40, sum, true));
      }
    }
    leader.beat(node, 0, loads, List.of());
  }
}
