package io.gridfold.control.layer;

import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.placement.NodeLists;
import io.gridfold.control.placement.Placement;
import io.gridfold.control.placement.Placement.Heat;
import io.gridfold.control.placement.Placement.Measure;
import io.gridfold.control.placement.ReplicaSets;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Tile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  TileCounts counts() {
    return new TileCounts(context, placement);
  }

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
        > MISPLACED * busiest(layer, heats, other.placeAnew(dataset, layer));
  }

  private List<Heat> heats(List<Tile> layer) {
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

  /**
   * The first few tiles that can go towards a new placing now, with their sets. Those of the
   * busiest nodes lead. That uses up the other placer.
   */
  SequencedMap<Tile, List<NodeId>> moves(
      int dataset, List<Tile> layer, LayerPlacer other, Predicate<Tile> canGoOn, int most) {
    List<List<NodeId>> placed = other.placeAnew(dataset, layer);
    ToDoubleFunction<Integer> relief =
        i ->
            layer.get(i).replicas().stream()
                .filter(node -> !placed.get(i).contains(node))
                .mapToDouble(this::usedRoom)
                .max()
                .orElse(0);
    var order =
        IntStream.range(0, layer.size())
            .boxed()
            .sorted(Comparator.comparingDouble(relief).reversed())
            .toList();
    var moves = new LinkedHashMap<Tile, List<NodeId>>();
    for (int i : order) {
      Tile tile = layer.get(i);
      List<NodeId> set = moves.size() < most ? towards(tile, placed.get(i)) : List.of();
      if (!tile.replicas().containsAll(set) && canGoOn.test(tile)) {
        moves.put(tile, set);
        count(tile, set);
      }
    }
    return moves;
  }

  /**
   * Gives the place of a tile's busiest nodes to those of the wanted that would be less busy with
   * it, or have plenty of room. Any other move would cost more than it relieves.
   */
  private List<NodeId> towards(Tile tile, List<NodeId> wanted) {
    Comparator<NodeId> idlestFirst = Comparator.comparingDouble(this::usedRoom);
    var leaving = new ArrayList<>(tile.replicas());
    leaving.removeAll(wanted);
    leaving.sort(idlestFirst);
    var set = new ArrayList<NodeId>();
    for (NodeId node : wanted.stream().sorted(idlestFirst).toList()) {
      if (tile.isHeldBy(node) || leaving.isEmpty()) {
        set.add(node);
      } else if (placement.usedRoom(node, coresOnArrival(tile))
          < Math.max(Placement.BUSY_ROOM, usedRoom(leaving.getLast()))) {
        set.add(node);
        leaving.removeLast();
      }
    }
    set.addAll(leaving);
    return placement.mend(set).stream().sorted().toList();
  }

  /** The nodes that a tile leaves are spared its rows at once, but not its searches. */
  private void count(Tile tile, List<NodeId> set) {
    tile.replicas().stream()
        .filter(node -> !set.contains(node))
        .forEach(node -> placement.addTile(node, -placement.heatOf(tile).writing(), 0));
    set.stream()
        .filter(node -> !tile.isHeldBy(node))
        .forEach(node -> placement.addTile(node, coresOnArrival(tile), 0));
  }

  /**
   * While the queries' windows span an old tile and a new one, each query searches both, and its
   * new node must ask an old one. That about doubles what the searches cost.
   */
  private double coresOnArrival(Tile tile) {
    Heat heat = placement.heatOf(tile);
    return heat.writing() + 2 * heat.searching() / Placement.COPIES;
  }

  private double usedRoom(NodeId node) {
    return placement.usedRoom(node, 0);
  }

  private List<List<NodeId>> placeAnew(int dataset, List<Tile> old) {
    return place(dataset, old, heats(old), old.stream().map(Tile::replicas).toList());
  }

  List<List<NodeId>> place(int dataset, List<Tile> old, List<Heat> heats) {
    return place(dataset, old, heats, Collections.nCopies(heats.size(), List.of()));
  }

  /**
   * The sets for tiles of these heats, which take over from the old ones.
   *
   * @param homes the nodes that have held each tile's place until now
   */
  List<List<NodeId>> place(
      int dataset, List<Tile> old, List<Heat> heats, List<List<NodeId>> homes) {
    if (heats.size() <= Math.max(1, sets.nodeCount() / Placement.COPIES)) {
      double usualHeat =
          sets.nodes().stream()
              .mapToDouble(node -> placement.load(node, Measure.HEAT))
              .sorted()
              .skip(sets.nodeCount() / 2)
              .findFirst()
              .orElse(0);
      old.forEach(placement::cool);
      return apart(heats, homes, usualHeat);
    }
    List<List<NodeId>> runs = bestRuns(dataset, old, heats);
    old.forEach(placement::cool);
    var placed = new ArrayList<List<NodeId>>();
    for (int i = 0; i < heats.size(); i++) {
      placed.add(take(placement.mend(runs.get(i)), heats.get(i)));
    }
    return placed;
  }

  /**
   * Tiles that can each have nodes of their own take the idlest. But first they take turns to keep
   * those of their homes that have room: their code is warm, and a window over the old tile and the
   * new is then in one place.
   */
  private List<List<NodeId>> apart(List<Heat> heats, List<List<NodeId>> homes, double usualHeat) {
    var placed = new ArrayList<>(Collections.nCopies(heats.size(), List.<NodeId>of()));
    for (int turn = 0; turn < Placement.COPIES * heats.size(); turn++) {
      int tile = turn % heats.size();
      double cores = heats.get(tile).coresOfEach(Placement.COPIES);
      if (homeWithRoom(homes.get(tile), placed.get(tile), cores, usualHeat)
          instanceof NodeId home) {
        placed.set(tile, NodeLists.with(placed.get(tile), home));
        placement.addTile(home, cores, 0);
      }
    }
    for (int tile = 0; tile < heats.size(); tile++) {
      double cores = heats.get(tile).coresOfEach(Placement.COPIES);
      List<NodeId> set = placement.mend(placement.fill(placed.get(tile), Measure.HEAT));
      placed.get(tile).forEach(home -> placement.addTile(home, -cores, 0));
      Heat expected = cores > NEW_TILE.coresOfEach(Placement.COPIES) ? heats.get(tile) : NEW_TILE;
      placed.set(tile, take(set, expected));
    }
    return placed;
  }

  /** The idlest further home, unless it would be far busier than most nodes and than the idlest. */
  private @Nullable NodeId homeWithRoom(
      List<NodeId> homes, List<NodeId> beside, double cores, double usualHeat) {
    if (homes.isEmpty()
        || !(placement.next(beside, _ -> true, Measure.HEAT) instanceof NodeId idlest)) {
      return null;
    }
    double most = MISPLACED * Math.max(usualHeat, placement.heatWith(idlest, cores));
    return homes.stream()
        .filter(home -> !beside.contains(home) && placement.isFit(placement.info(home)))
        .filter(home -> placement.heatWith(home, cores) <= most)
        .min(Comparator.comparingDouble(home -> placement.load(home, Measure.HEAT)))
        .orElse(null);
  }

  /** In the order of their names, so that tiles with the same nodes take their keepers in turn. */
  private List<NodeId> take(List<NodeId> set, Heat heat) {
    set.forEach(node -> placement.addTile(node, heat.coresOfEach(set.size()), 0));
    return set.stream().sorted().toList();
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
