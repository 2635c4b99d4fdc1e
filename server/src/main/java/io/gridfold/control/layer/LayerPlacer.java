package io.gridfold.control.layer;

import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.placement.Placement;
import io.gridfold.control.placement.Placement.Heat;
import io.gridfold.control.placement.ReplicaSets;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Tile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives a layer's tiles their nodes. In k-d order the tiles go once round the circle of {@link
 * ReplicaSets}, each taking its share of the heat. So a node holds one run of neighbours, and a box
 * meets few nodes. It lives for one plan.
 */
public final class LayerPlacer {
  /** What a tile is expected to take once its window is full. */
  static final Heat NEW_TILE = new Heat(Placement.CORES_PER_TILE, 21 * Placement.CORES_PER_TILE);

  /** A layer is misplaced if its busiest node has this many times the work that it need have. */
  private static final double MISPLACED = 1.3;

  /** A layer may begin at so many places on the circle, to keep clear of other datasets. */
  private static final int STARTS = 8;

  /** Multiples of the golden ratio lie evenly round a circle. */
  private static final double TURN = 0.618_033_988_75;

  /**
   * Another start than the last layer's must be this much better, since a window over both layers
   * then meets twice the nodes.
   */
  private static final double BETTER_START = 1.15;

  private final Context context;
  private final Placement placement;
  private final ReplicaSets sets;

  static LayerPlacer of(Context context, LastHeartbeats heartbeats) {
    return new LayerPlacer(context, Placement.withTiles(context, heartbeats));
  }

  public LayerPlacer(Context context, Placement placement) {
    this.context = context;
    this.placement = placement;
    sets = placement.replicaSets();
  }

  /** Whether placing the layer anew would do far better. That uses up the other placer. */
  boolean isMisplaced(int dataset, List<Tile> layer, LayerPlacer other) {
    List<Heat> heats = heats(layer);
    return busiest(layer, heats, layer.stream().map(Tile::replicas).toList())
        > MISPLACED * busiest(layer, heats, other.place(dataset, layer, heats));
  }

  List<Heat> heats(List<Tile> layer) {
    return layer.stream().map(placement::heatOf).toList();
  }

  /** The same nodes as far as they are sound, so that a window over both layers is in one place. */
  List<List<NodeId>> keep(List<Tile> old) {
    var kept = new ArrayList<List<NodeId>>();
    for (Tile tile : old) {
      placement.cool(tile);
      kept.add(take(placement.mend(tile.replicas()), placement.heatOf(tile)));
    }
    return kept;
  }

  /** The sets for tiles of these heats, which take over from the old ones. */
  List<List<NodeId>> place(int dataset, List<Tile> old, List<Heat> heats) {
    List<List<NodeId>> runs = bestRuns(dataset, old, heats);
    Set<NodeId> warm = warmNodes(old);
    // A few tiles that can each have nodes of their own take the idlest.
    boolean inRuns =
        heats.size() > Math.clamp(sets.nodeCount() / Placement.COPIES, 1, TileCounts.FEW_TILES)
            && (warm.isEmpty()
                || runs.stream().allMatch(set -> set.stream().filter(warm::contains).count() > 1));
    old.forEach(placement::cool);
    var placed = new ArrayList<List<NodeId>>();
    for (int i = 0; i < heats.size(); i++) {
      placed.add(
          inRuns
              ? take(placement.mend(runs.get(i)), heats.get(i))
              : take(placement.fillAround(warm), NEW_TILE));
    }
    return placed;
  }

  /**
   * The nodes that should hold most replicas of the next tiles. A small node that has held none has
   * compiled none of the store, and one tile with two such replicas would hold up every write. A
   * few tiles' nodes are too few to start from.
   */
  private Set<NodeId> warmNodes(List<Tile> old) {
    return context.hasManySmallNodes() && old.size() >= TileCounts.FEW_TILES
        ? old.stream().flatMap(tile -> tile.replicas().stream()).collect(Collectors.toSet())
        : Set.of();
  }

  private List<NodeId> take(List<NodeId> set, Heat heat) {
    set.forEach(node -> placement.addTile(node, heat.coresOfEach(set.size()), 0));
    return set;
  }

  private List<List<NodeId>> bestRuns(int dataset, List<Tile> old, List<Heat> heats) {
    List<Heat> oldHeats = heats(old);
    int usual =
        Collections.max(
            IntStream.range(0, STARTS).boxed().toList(),
            Comparator.comparingLong(start -> overlap(old, runs(dataset + start, oldHeats))));
    List<List<NodeId>> best = runs(dataset + usual, heats);
    for (int start = 0; start < STARTS; start++) {
      List<List<NodeId>> other = runs(dataset + start, heats);
      if (BETTER_START * busiest(old, heats, other) < busiest(old, heats, best)) {
        best = other;
      }
    }
    return best;
  }

  private static long overlap(List<Tile> tiles, List<List<NodeId>> placed) {
    return IntStream.range(0, tiles.size())
        .mapToLong(i -> placed.get(i).stream().filter(tiles.get(i)::isHeldBy).count())
        .sum();
  }

  /** Rows take memory too, so searches count for half of a layer at most. */
  private List<List<NodeId>> runs(int start, List<Heat> heats) {
    double writing = heats.stream().mapToDouble(Heat::writing).sum();
    double searching = heats.stream().mapToDouble(Heat::searching).sum();
    double searchWeight =
        searching > Placement.COPIES * writing ? writing / searching : 1.0 / Placement.COPIES;
    double total = writing + searchWeight * searching;
    var runs = new ArrayList<List<NodeId>>();
    double position = start * TURN;
    for (Heat heat : heats) {
      double share =
          total > 0
              ? (heat.writing() + searchWeight * heat.searching()) / total
              : 1.0 / heats.size();
      runs.add(sets.at(position + share / 2));
      position += share;
    }
    return runs;
  }

  /** The most of its room that a node of these sets would use, with them in place of the old. */
  private double busiest(List<Tile> old, List<Heat> heats, List<List<NodeId>> placed) {
    Map<NodeId, Double> added = new HashMap<>();
    for (int i = 0; i < heats.size(); i++) {
      double cores = heats.get(i).coresOfEach(placed.get(i).size());
      placed.get(i).forEach(node -> added.merge(node, cores, Double::sum));
    }
    for (Tile tile : old) {
      double cores = placement.heat(tile);
      tile.holders().forEach(node -> added.computeIfPresent(node, (_, sum) -> sum - cores));
    }
    return added.entrySet().stream()
        .mapToDouble(node -> placement.usedRoom(node.getKey(), node.getValue()))
        .max()
        .orElse(0);
  }
}
