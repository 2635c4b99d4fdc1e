package io.gridfold.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.ClusterStatus;
import io.gridfold.control.policy.ReplicaPolicy;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.FeatureLevel;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.NodeInfo.Health;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three zones have two nodes each, and the first of each holds all of twenty tiles. */
class ZonesTest {
  private final FakeLeader leader = new FakeLeader();
  private final ClusterMap map = leader.context.map();

  ZonesTest() {
    leader.commit(draft -> {
      draft.featureLevel = FeatureLevel.NEWEST;
      for (NodeId id : ids("a1", "a2", "b1", "b2", "c1", "c2")) {
        draft.nodes.add(FakeLeader.node(id, id.name(), id.name().substring(0, 1)));
      }
      for (int i = 0; i < 20; i++) {
        draft.addLayer(
            draft.addDataset("d" + i, 0, 0),
            Tile.Stage.FIRST,
            List.of(Box.ALL),
            () -> ids("a1", "b1", "c1"));
      }
    });
  }

  @Test
  void everyTileSpansThreeZonesThroughoutADrain() {
    set("a1", Health.UP, true);
    runSpanning(3);
    map.tiles().forEach(tile -> assertEquals(ids("b1", "c1", "a2"), tile.replicas()));
    assertEquals(List.of(), status().warnings());
  }

  @Test
  void aDrainWaitsForTheOtherNodeOfItsZone() {
    set("a2", Health.DOWN, false);
    set("a1", Health.UP, true);
    runSpanning(3);
    assertTrue(holdsAny("a1"));
    set("a2", Health.UP, false);
    runSpanning(3);
    assertFalse(holdsAny("a1"));
    map.tiles().forEach(tile -> assertEquals(3, tile.replicas().size()));
  }

  @Test
  void theStatusWarnsWhereThreeZonesCannotBeHad() {
    set("a1", Health.UP, true);
    set("a2", Health.UP, true);
    runSpanning(2);
    assertFalse(holdsAny("a1"));
    assertTrue(status().warnings().getFirst().startsWith("Some replicas share a zone"));
  }

  @Test
  void aStatusWithoutTheLeaderDoesNotGuessAtHealth() {
    ClusterStatus status =
        new StatusBuilder(leader.context, leader.heartbeats, List.of())
            .withoutLeader(List.of("Mine."));
    assertEquals(
        List.of("unknown"),
        status.nodes().stream().map(ClusterStatus.NodeStatus::health).distinct().toList());
    assertEquals("Mine.", status.warnings().getLast());
  }

  /** Also requires that no change of a tile's holders hides its copies from the status. */
  private void runSpanning(int zones) {
    for (int step = 0; step < 60; step++) {
      map.nodes()
          .forEach(node -> leader.beat(node.id(), FeatureLevel.NEWEST, List.of(), List.of()));
      leader.commit(new ReplicaPolicy(leader.context, leader.heartbeats, leader.absences)::plan);
      for (ClusterStatus.TileStatus tile : status().tiles()) {
        assertTrue(
            tile.healthy().stream().map(name -> name.charAt(0)).distinct().count() >= zones,
            tile::toString);
      }
    }
  }

  private ClusterStatus status() {
    return new StatusBuilder(leader.context, leader.heartbeats, List.of())
        .asLeader(new NodeId("b1"));
  }

  private boolean holdsAny(String name) {
    return map.tiles().stream().anyMatch(tile -> tile.isHeldBy(new NodeId(name)));
  }

  private void set(String name, Health health, boolean draining) {
    NodeInfo node = map.node(new NodeId(name));
    leader.commit(draft ->
        draft.nodes.add(
            node.with(
                node.incarnation(), health, draining ? NodeInfo.Drain.ON : NodeInfo.Drain.NONE)));
  }

  private static List<NodeId> ids(String... names) {
    return Stream.of(names).map(NodeId::new).toList();
  }
}
