package io.gridfold.control;

import static io.gridfold.control.NodeLists.with;
import static io.gridfold.control.NodeLists.without;

import io.gridfold.control.Placement.Measure;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Tile;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Keeps each serving tile on three staying nodes of distinct machines, and on more while it is hot
 * for reads. One hand-over serves repair, draining and balancing: a node is added as incoming, it
 * becomes a replica once it has caught up, and only then is the worst replica dropped.
 */
final class Replicas implements Policy {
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
    var plan = new MovePlan(draft, Placement.withTiles(context, heartbeats));
    // Newest first: those are the ones that are written and read.
    for (Tile tile : List.copyOf(draft.map.tiles()).reversed()) {
      if (!tile.isPlanned()) {
        tend(plan, tile);
      }
    }
    for (Measure measure : List.of(Measure.HEAT, Measure.ROWS)) {
      new Balancer(heartbeats, plan, measure).plan();
    }
  }

  private void tend(MovePlan plan, Tile tile) {
    if (!tile.incoming().isEmpty()) {
      NodeId node = tile.incoming().getFirst();
      if (!plan.placement.isFit(plan.placement.info(node))) {
        plan.draft.place(tile, tile.replicas(), List.of());
      } else if (heartbeats.serves(node, tile)) {
        plan.draft.place(tile, with(tile.replicas(), node), List.of());
        movesCounter.accept(1);
      }
      return;
    }
    var staying =
        tile.replicas().stream().filter(node -> !plan.placement.info(node).isLeaving()).toList();
    int wanted = wanted(plan, tile, staying.size());
    if (staying.size() < wanted || plan.placement.spread(staying) < plan.bestSpread) {
      NodeId node = plan.candidate(tile, staying);
      if (node != null
          && (staying.size() < wanted
              || plan.placement.spread(with(staying, node)) > plan.placement.spread(staying))) {
        plan.addIncoming(tile, node);
        return;
      }
    }
    if (tile.replicas().size() > Math.min(wanted, Math.max(plan.copies, staying.size()))) {
      dropWorst(plan, tile);
    }
  }

  private static int wanted(MovePlan plan, Tile tile, int staying) {
    double cores = plan.placement.activity(tile).queryCores();
    if (staying >= plan.copies && cores > ADD_READER_CORES * staying) {
      return staying + 1;
    }
    return staying > plan.copies && cores > KEEP_READER_CORES * (staying - 1)
        ? staying
        : plan.copies;
  }

  private void dropWorst(MovePlan plan, Tile tile) {
    Measure measure = plan.measure(tile);
    NodeId worst =
        Collections.max(
            tile.replicas(),
            Comparator.comparing((NodeId node) -> plan.placement.info(node).isLeaving())
                .thenComparingInt(node -> plan.placement.spread(without(tile.replicas(), node)))
                .thenComparing(node -> !plan.placement.isFit(plan.placement.info(node)))
                .thenComparingDouble(node -> plan.placement.load(node, measure)));
    List<NodeId> rest = without(tile.replicas(), worst);
    List<NodeId> serving = rest.stream().filter(node -> heartbeats.serves(node, tile)).toList();
    if (serving.size() >= plan.copies && plan.draft.map.isSpread(serving)) {
      plan.draft.place(tile, rest, List.of());
      plan.placement.addTile(worst, -plan.placement.heat(tile), -plan.placement.rows(tile));
    }
  }
}
