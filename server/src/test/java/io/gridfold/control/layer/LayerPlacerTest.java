package io.gridfold.control.layer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.control.FakeLeader;
import io.gridfold.control.placement.Placement;
import io.gridfold.control.placement.Placement.Heat;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayerPlacerTest {
  private static final Heat USUAL = new Heat(0.05, 0.05);

  private FakeLeader leader = new FakeLeader();

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 7, 18, 30, 1_998})
  void everyNodeHoldsOneRunOfNeighboursAsLongAsAnyOther(int nodes) {
    join(nodes, node -> "m" + node, _ -> "");
    List<List<NodeId>> sets = placer().place(1, List.of(), Collections.nCopies(2 * nodes, USUAL));
    var starts = new HashMap<NodeId, Integer>();
    for (int tile = 0; tile < sets.size(); tile++) {
      List<NodeId> before = sets.get(Math.floorMod(tile - 1, sets.size()));
      sets.get(tile)
          .forEach(node -> starts.merge(node, before.contains(node) ? 0 : 1, Integer::sum));
    }
    assertEquals(Collections.nCopies(nodes, 1), List.copyOf(starts.values()));
    assertEquals(Collections.nCopies(nodes, 6), List.copyOf(counts(sets).values()));
  }

  @Test
  void fourNodesShareTheTilesOfAnyOne() {
    join(18, node -> "m" + node, node -> "z" + node % 3);
    List<List<NodeId>> sets = placer().place(1, List.of(), Collections.nCopies(36, USUAL));
    for (NodeId node : counts(sets).keySet()) {
      var mates = counts(sets.stream().filter(set -> set.contains(node)).toList());
      assertEquals(List.of(2, 2, 4, 4, 6), mates.values().stream().sorted().toList());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 7})
  void aFinerLayerKeepsEachPlaceOnMostOfItsNodes(int otherStart) {
    join(18, node -> "m" + node, _ -> "");
    var coarse = placer().place(1 + otherStart, List.of(), Collections.nCopies(18, USUAL));
    leader.commit(draft ->
        draft.addLayer(
            draft.addDataset("d", 0, 0),
            Tile.Stage.FIRST,
            IntStream.range(0, 18).mapToObj(i -> new Box(i, i + 1, 0, 1, 0, Box.FOREVER)).toList(),
            coarse.iterator()::next));
    var old = IntStream.rangeClosed(1, 18).mapToObj(leader.context.map()::tile).toList();
    var fine = placer().place(1, old, Collections.nCopies(36, USUAL));
    for (int i = 0; i < 36; i++) {
      assertTrue(
          fine.get(i).stream().filter(coarse.get(i / 2)::contains).count() >= 2, "tile " + i);
    }
  }

  @Test
  void muchSearchedTilesGetMoreNodesButLeaveTheOthersHalfOfTheirs() {
    join(30, node -> "m" + node, _ -> "");
    var heats = IntStream.range(0, 60).mapToObj(tile -> new Heat(0.05, tile < 20 ? 9 : 0)).toList();
    List<List<NodeId>> sets = placer().place(1, List.of(), heats);
    assertTrue(counts(sets.subList(0, 20)).size() >= 20, sets::toString);
    assertTrue(Collections.max(counts(sets).values()) <= 12, sets::toString);
  }

  @Test
  void smallDatasetsKeepClearOfEachOther() {
    join(30, node -> "m" + node, _ -> "");
    LayerPlacer placer = placer();
    var sets =
        IntStream.range(0, 40)
            .mapToObj(i -> placer.place(1 + 89 * i, List.of(), List.of(USUAL, USUAL)))
            .flatMap(List::stream)
            .toList();
    assertTrue(Collections.max(counts(sets).values()) <= 10, counts(sets)::toString);
  }

  @Test
  void everySetIsAsGoodAsTheBestOnAnyMachinesAndZones() {
    var random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      leader = new FakeLeader();
      int[] machines = random.ints(1 + random.nextInt(14), 0, 1 + random.nextInt(8)).toArray();
      int zones = 1 + random.nextInt(4);
      boolean zonesHoldMachines = random.nextInt(5) > 0;
      join(
          machines.length,
          node -> "m" + machines[node],
          node -> "z" + (zonesHoldMachines ? machines[node] : node) % zones);
      leader.commit(draft ->
          draft.map.nodes().stream()
              .filter(_ -> random.nextInt(5) == 0)
              .forEach(node -> draft.nodes.add(node.with(1, NodeInfo.Health.DOWN, node.drain()))));
      var placement = new Placement(leader.context, leader.heartbeats);
      List<NodeId> best = placement.fill(List.of(), Placement.Measure.HEAT);
      for (List<NodeId> set : placer().place(trial, List.of(), Collections.nCopies(12, USUAL))) {
        assertEquals(best.size(), set.stream().distinct().count());
        assertEquals(placement.machines(best), placement.machines(set));
        assertTrue(
            !zonesHoldMachines || placement.quality(set) >= placement.quality(best),
            "trial " + trial);
      }
    }
  }

  private void join(int nodes, IntFunction<String> machine, IntFunction<String> zone) {
    leader.commit(draft -> {
      for (int i = 0; i < nodes; i++) {
        draft.nodes.add(FakeLeader.node(new NodeId("n" + i), machine.apply(i), zone.apply(i)));
      }
    });
  }

  private LayerPlacer placer() {
    return new LayerPlacer(leader.context, Placement.withTiles(leader.context, leader.heartbeats));
  }

  private static Map<NodeId, Integer> counts(List<List<NodeId>> sets) {
    var counts = new HashMap<NodeId, Integer>();
    sets.forEach(set -> set.forEach(node -> counts.merge(node, 1, Integer::sum)));
    return counts;
  }
}
