package io.gridfold.control;

import io.gridfold.control.Placement.Measure;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.NodeInfo;
import io.gridfold.ledger.Tile;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each serving tile on three staying nodes of distinct machines, and on more while it is hot
 * for reads. One hand-over serves repair, draining and balancing: a node is added as incoming, it
 * becomes a replica once it has caught up, and only then is the worst replica dropped.
 */
final class Replicas implements Policy {
  /** Below this many cores, a tile is placed by its size. */
  static final double WARM_CORES = Placement.CORES_PER_TILE / 5;

  private static final int INCOMING_PER_NODE = 6;
  private static final double ADD_READER_CORES = 0.35;
  private static final double KEEP_READER_CORES = 0.2;

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final LongConsumer movesCounter;

  Replicas(Context context, LastHeartbeats heartbeats) {
    this.context = context;
    this.heartbeats = heartbeats;
    movesCounter =
        context.counter(
            "gridfold_tile_moves_total",
            "Incoming replicas that this node has proposed to put into service.");
  }

  @Override
  public void plan(Draft draft) {
    var plan = new Plan(draft);
    // Newest first: those are the ones that are written and read.
    for (Tile tile : List.copyOf(draft.map.tiles()).reversed()) {
      if (!tile.isPlanned()) {
        plan.tend(tile);
      }
    }
    for (Measure measure : List.of(Measure.HEAT, Measure.ROWS)) {
      new Balancer(heartbeats, plan, measure).plan();
    }
  }

  /** One pass over the tiles. */
  final class Plan {
    final Draft draft;
    final Placement placement = Placement.withTiles(context, heartbeats);
    private final int copies;
    private final int bestSpread;
    private final Map<NodeId, Integer> incoming = new HashMap<>();

    private Plan(Draft draft) {
      this.draft = draft;
      copies = Placement.copies(draft.map);
      bestSpread =
          placement.spread(
              draft.map.nodes().stream().filter(placement::isFit).map(NodeInfo::id).toList());
      draft
          .map
          .tiles()
          .forEach(tile -> tile.incoming().forEach(node -> incoming.merge(node, 1, Integer::sum)));
    }

    Measure measure(Tile tile) {
      return placement.heat(tile) > WARM_CORES ? Measure.HEAT : Measure.ROWS;
    }

    /** The best node to stand beside these replicas of the tile, if it can take a copy now. */
    @Nullable NodeId candidate(Tile tile, List<NodeId> beside) {
      NodeId node =
          placement.next(
              beside,
              other ->
                  !tile.replicas().contains(other)
                      && incoming.getOrDefault(other, 0) < INCOMING_PER_NODE,
              measure(tile));
      return node == null
              || placement.spread(with(beside, node))
                  < Math.min(bestSpread / 10, placement.machines(beside) + 1) * 10
          ? null
          : node;
    }

    void addIncoming(Tile tile, NodeId node) {
      draft.place(tile, tile.replicas(), List.of(node));
      incoming.merge(node, 1, Integer::sum);
      placement.addTile(node, placement.heat(tile), placement.rows(tile));
    }

    private void tend(Tile tile) {
      if (!tile.incoming().isEmpty()) {
        NodeId node = tile.incoming().getFirst();
        if (!placement.isFit(placement.info(node))) {
          draft.place(tile, tile.replicas(), List.of());
        } else if (heartbeats.serves(node, tile)) {
          draft.place(tile, with(tile.replicas(), node), List.of());
          movesCounter.accept(1);
        }
        return;
      }
      var staying =
          tile.replicas().stream().filter(node -> !placement.info(node).isLeaving()).toList();
      int wanted = wanted(tile, staying.size());
      if (staying.size() < wanted || placement.spread(staying) < bestSpread) {
        NodeId node = candidate(tile, staying);
        if (node != null
            && (staying.size() < wanted
                || placement.spread(with(staying, node)) > placement.spread(staying))) {
          addIncoming(tile, node);
          return;
        }
      }
      if (tile.replicas().size() > Math.min(wanted, Math.max(copies, staying.size()))) {
        dropWorst(tile);
      }
    }

    private int wanted(Tile tile, int staying) {
      double cores = placement.activity(tile).queryCores();
      if (staying >= copies && cores > ADD_READER_CORES * staying) {
        return staying + 1;
      }
      return staying > copies && cores > KEEP_READER_CORES * (staying - 1) ? staying : copies;
    }

    private void dropWorst(Tile tile) {
      Measure measure = measure(tile);
      NodeId worst =
          Collections.max(
              tile.replicas(),
              Comparator.comparing((NodeId node) -> placement.info(node).isLeaving())
                  .thenComparingInt(node -> placement.spread(without(tile.replicas(), node)))
                  .thenComparing(node -> !placement.isFit(placement.info(node)))
                  .thenComparingDouble(node -> placement.load(node, measure)));
      List<NodeId> rest = without(tile.replicas(), worst);
      List<NodeId> serving = rest.stream().filter(node -> heartbeats.serves(node, tile)).toList();
      if (serving.size() >= copies && draft.map.isSpread(serving)) {
        draft.place(tile, rest, List.of());
        placement.addTile(worst, -placement.heat(tile), -placement.rows(tile));
      }
    }
  }

  static List<NodeId> with(List<NodeId> nodes, NodeId node) {
    return Stream.concat(nodes.stream(), Stream.of(node)).toList();
  }

  static List<NodeId> without(List<NodeId> nodes, NodeId node) {
    return nodes.stream().filter(other -> !other.equals(node)).toList();
  }
}
