package io.gridfold.control.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.control.FakeLeader;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.FeatureLevel;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A map with more tiles than one turn visits. */
class AgendaTest {
  private static final int TILES = 3_500;

  private final FakeLeader leader = new FakeLeader();
  private final ClusterMap map = leader.context.map();
  private final Agenda agenda = new Agenda(leader.context, leader.heartbeats);
  private final List<NodeId> nodes = Stream.of("a", "b", "c", "d").map(NodeId::new).toList();

  AgendaTest() {
    leader.commit(draft -> {
      nodes.forEach(node -> draft.nodes.add(FakeLeader.node(node, node.name(), "")));
      int dataset = draft.addDataset("cars", 0, 0);
      for (int hour = 0; hour < TILES; hour++) {
        draft.addLayer(
            dataset,
            Tile.Stage.FIRST,
            List.of(Box.ALL.during(hour, hour + 1L)),
            () -> nodes.subList(0, 3));
      }
    });
  }

  @Test
  void everyTileComesRoundAgainAndAgain() {
    for (int round = 0; round < 2; round++) {
      var seen = new HashSet<Integer>();
      for (int turn = 0; turn < 4; turn++) {
        List<Integer> ids = turn();
        assertTrue(ids.size() <= 1_000);
        seen.addAll(ids);
      }
      assertEquals(TILES, seen.size());
    }
  }

  @Test
  void tilesInTroubleDoNotWaitForTheRound() {
    leader.commit(draft -> {
      draft.place(map.tile(1_500), nodes.subList(1, 4), List.of());
      draft.place(map.tile(2_500), nodes.subList(0, 2), nodes.subList(2, 3));
      draft.nodes.add(
          map.node(nodes.getLast()).with(1, NodeInfo.Health.GIVEN_UP, NodeInfo.Drain.NONE));
    });
    leader.beat(nodes.getFirst(), FeatureLevel.NEWEST, List.of(), List.of(3_200));
    for (int turn = 0; turn < 4; turn++) {
      assertTrue(turn().containsAll(List.of(1_500, 2_500, 3_200)));
    }
  }

  private List<Integer> turn() {
    return agenda.next().stream().map(Tile::id).toList();
  }
}
