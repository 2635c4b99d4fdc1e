package io.gridfold.control.placement;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.gridfold.control.FakeLeader;
import io.gridfold.control.health.Traffic;
import io.gridfold.control.placement.Placement.Measure;
import io.gridfold.control.policy.Prefixes;
import io.gridfold.control.policy.ReplicaPolicy;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.NodeInfo.MachineShare;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import io.gridfold.tile.replica.Holdings;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twenty nodes of 512m share a few cores. */
class SparesTest {
  private static final MachineShare FOUR_CORES = new MachineShare("0-3", 4, 512);

  private final List<NodeId> nodes =
      IntStream.range(10, 30).mapToObj(i -> new NodeId("n" + i)).toList();
  private final FakeLeader leader = new FakeLeader();

  @Test
  void tilesInUseAndStreamsGoToOneNodeACoreAndHistoryToAll() {
    join(_ -> "m", _ -> FOUR_CORES);
    assertEquals(Set.copyOf(nodes.subList(0, 4)), holders(Measure.HEAT));
    assertEquals(Set.copyOf(nodes), holders(Measure.ROWS));

    leader.commit(
        new Prefixes(leader.context, leader.heartbeats, new Traffic(leader.context))::plan);
    var streaming = new HashSet<NodeId>();
    leader.context.map().openStreams().forEach(stream -> streaming.addAll(stream.replicas()));
    assertEquals(holders(Measure.HEAT), streaming);
  }

  @Test
  void nodesThatArePinnedApartAllWork() {
    join(_ -> "m", node -> new MachineShare("" + node, 1, 512));
    assertEquals(Set.copyOf(nodes), holders(Measure.HEAT));
  }

  @Test
  void eachMachineCountsItsOwnCores() {
    join(node -> "m" + node % 2, _ -> FOUR_CORES);
    assertEquals(Set.copyOf(nodes.subList(0, 8)), holders(Measure.HEAT));
  }

  @Test
  void aSpareStepsInForANodeThatIsDown() {
    join(_ -> "m", _ -> FOUR_CORES);
    NodeInfo first = leader.context.map().node(nodes.getFirst());
    leader.commit(draft -> draft.nodes.add(first.with(1, NodeInfo.Health.DOWN, first.drain())));
    assertEquals(Set.copyOf(nodes.subList(1, 5)), holders(Measure.HEAT));
  }

  @Test
  void moreNodesWorkOnceTheRowsNeedTheirMemory() {
    join(_ -> "m", _ -> FOUR_CORES);
    runATile(120_000, 0);
    assertEquals(Set.copyOf(nodes.subList(0, 8)), holders(Measure.HEAT));
  }

  @Test
  void aBusyTileNeitherMovesNorSpreadsToSpares() {
    join(_ -> "m", _ -> new MachineShare("0-2", 3, 512));
    runATile(1_000, 2);
    assertEquals(nodes.subList(0, 3), leader.context.map().tile(1).holders());
  }

  @Test
  void itDoesWhereTheNodesHaveCoresToSpare() {
    join(_ -> "m", _ -> new MachineShare("0-31", 32, 512));
    runATile(1_000, 2);
    assertFalse(nodes.subList(0, 3).containsAll(leader.context.map().tile(1).holders()));
  }

  private void join(IntFunction<String> machine, IntFunction<MachineShare> share) {
    leader.commit(draft -> {
      for (int i = 0; i < nodes.size(); i++) {
        draft.nodes.add(
            new NodeInfo(
                nodes.get(i),
                "",
                "",
                machine.apply(i),
                "",
                2,
                1,
                1,
                NodeInfo.Health.UP,
                false,
                false,
                null,
                0,
                share.apply(i)));
      }
    });
  }

  /** For a minute, on the first three nodes. */
  private void runATile(long rowsPerSecond, int queryCoresEach) {
    leader.commit(draft ->
        draft.addLayer(
            draft.addDataset("d", 0, 0),
            Tile.Stage.FIRST,
            List.of(Box.ALL),
            () -> nodes.subList(0, 3)));
    var replicas = new ReplicaPolicy(leader.context, leader.heartbeats, leader.absences);
    for (long second = 1; second <= 60; second++) {
      leader.nowNanos += SECONDS;
      var load =
          new Holdings.Load(
              1,
              second * rowsPerSecond,
              second * rowsPerSecond,
              0,
              0,
              second * queryCoresEach * SECONDS,
              true);
      for (NodeId node : nodes) {
        boolean holds = leader.context.map().tile(1).replicas().contains(node);
        leader.beat(node, 0, holds ? List.of(load) : List.of(), List.of());
      }
      leader.commit(replicas::plan);
    }
  }

  /** The nodes that many new tiles would go to. */
  private Set<NodeId> holders(Measure measure) {
    var placement = new Placement(leader.context, leader.heartbeats);
    var holders = new HashSet<NodeId>();
    for (int tile = 0; tile < 30; tile++) {
      for (NodeId node : placement.fill(List.of(), measure)) {
        placement.addTile(node, 0.1, 1_000);
        holders.add(node);
      }
    }
    return holders;
  }
}
