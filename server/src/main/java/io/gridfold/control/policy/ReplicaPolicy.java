package io.gridfold.control.policy;

import static io.gridfold.control.placement.NodeLists.with;
import static io.gridfold.control.placement.NodeLists.without;

import io.gridfold.control.health.Absences;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.layer.TileCounts;
import io.gridfold.control.placement.Agenda;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.MovePlan;
import io.gridfold.control.placement.Placement;
import io.gridfold.control.placement.Placement.Measure;
import io.gridfold.control.placement.Policy;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Keeps each serving tile on three staying nodes of distinct machines, and on more while it is hot
 * for reads. One hand-over serves repair, draining and balancing: a node is added as incoming, it
 * becomes a replica once it has caught up, and the worst replica is dropped only once the others
 * have verified their files.
 */
public final class ReplicaPolicy implements Policy {
  private static final double ADD_READER_CORES = 0.35;
  private static final double KEEP_READER_CORES = 0.2;
  private static final double MOVE_BELOW_FILL = 0.5;
  private static final int LASTING_RETILES = 3;
  private static final double USUAL_ROWS_PER_SECOND = Tuning.standard(0).tileRowsPerSecond();

  private static final int LATE_GIVE_UPS = 5;

  /** A node has far more than its share. */
  private record Excess(NodeId node, Measure measure) {}

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Agenda agenda;
  private final Absences absences;
  private final LongConsumer movesCounter;
  private final LongConsumer readersCounter;

  /** Since when each tile has had incoming replicas. */
  private final Map<Integer, Long> incomingSinceNanos = new HashMap<>();

  private Map<Excess, Long> excessSinceNanos = Map.of();

  public ReplicaPolicy(Context context, LastHeartbeats heartbeats, Absences absences) {
    this.absences = absences;
    this.context = context;
    this.heartbeats = heartbeats;
    agenda = new Agenda(context, heartbeats);
    movesCounter =
        context.counter(
            "gridfold_tile_moves_total",
            "Incoming replicas that this node has proposed to put into service.");
    readersCounter =
        context.counter(
            "gridfold_readers_added_total",
            "Replicas that this node has proposed to add to tiles that are hot for reads.");
  }

  @Override
  public void plan(Draft draft) {
    var plan = new MovePlan(draft, Placement.withTiles(context, heartbeats));
    var reboots = new Reboots(context, heartbeats, absences, plan);
    incomingSinceNanos
        .keySet()
        .removeIf(id -> !(draft.map.tile(id) instanceof Tile tile) || tile.incoming().isEmpty());
    // The buffer is not trimmed past a node that is copying a live tile. So moves that can wait
    // pause while it fills, or one after another they would hold it until writes stop.
    boolean roomy = context.bufferFill() < MOVE_BELOW_FILL;
    SequencedCollection<Tile> tiles = agenda.next();
    // Newest first: those are the ones that are written and read.
    for (Tile tile : tiles.reversed()) {
      if (!tile.isPlanned()) {
        tend(plan, reboots, tile, roomy);
      }
    }
    if (roomy) {
      balance(plan, tiles);
    }
  }

  private void balance(MovePlan plan, Collection<Tile> tiles) {
    Map<Excess, Long> before = excessSinceNanos;
    excessSinceNanos = new HashMap<>();
    long now = context.nowNanos();
    for (Measure measure : List.of(Measure.HEAT, Measure.ROWS)) {
      new Balancer(heartbeats, plan, measure, context.env().wallClock().millis())
          .plan(
              tiles,
              node -> {
                var excess = new Excess(node, measure);
                long since = before.getOrDefault(excess, now);
                excessSinceNanos.put(excess, since);
                return now - since > LASTING_RETILES * context.tuning().retileNanos();
              });
    }
  }

  private void tend(MovePlan plan, Reboots reboots, Tile tile, boolean roomy) {
    var staying =
        tile.replicas().stream().filter(node -> !plan.placement.info(node).isLeaving()).toList();
    if (!tile.incoming().isEmpty()) {
      admit(plan, tile);
      if (plan.draft.changes(tile) || !isLate(tile)) {
        return;
      }
    }
    if (plan.draft.gaps.isGone(tile.id())
        || (staying.size() < plan.copies && reboots.mayWait(tile, staying))) {
      return;
    }
    int wanted = wanted(plan, tile, staying.size());
    if (staying.size() < wanted || plan.placement.spread(staying) < plan.bestSpread) {
      NodeId node = plan.candidate(tile, staying, Placement.RESERVES_AFTER_REPAIR);
      if (node != null
          && (staying.size() < wanted
              || plan.placement.spread(with(staying, node)) > plan.placement.spread(staying))) {
        plan.addIncoming(tile, repairers(plan, tile, staying, node));
        return;
      }
    }
    List<NodeId> able = able(plan, tile, staying);
    int spread = plan.placement.spread(staying);
    if (able.size() < staying.size()
        && (able.size() < plan.copies || plan.placement.spread(able) < spread)
        && plan.candidate(tile, able, Placement.RESERVES_AFTER_REPAIR) instanceof NodeId node
        && plan.placement.spread(with(able, node))
            >= Math.min(spread, plan.placement.spread(able) + 1)) {
      plan.addIncoming(tile, List.of(node));
    } else if (tile.replicas().size() > Math.min(wanted, Math.max(plan.copies, staying.size()))) {
      dropWorst(plan, tile);
    } else if (underWay(tile).size() < tile.incoming().size()) {
      plan.draft.place(tile, tile.replicas(), underWay(tile));
    } else if (tile.incoming().isEmpty()
        && staying.size() >= plan.copies
        && roomy
        && !isOutgrown(plan, tile)) {
      addReaders(plan, tile);
    }
  }

  /** A tile that has lost two replicas gets both copies at once, each at its own node's pace. */
  private static List<NodeId> repairers(
      MovePlan plan, Tile tile, List<NodeId> staying, NodeId first) {
    int lost = Math.min(plan.copies, tile.replicas().size()) - staying.size();
    NodeId second =
        lost > 1 && tile.incoming().isEmpty()
            ? plan.candidate(tile, with(staying, first), Placement.RESERVES_AFTER_REPAIR)
            : null;
    return second == null ? List.of(first) : List.of(first, second);
  }

  private List<NodeId> able(MovePlan plan, Tile tile, List<NodeId> staying) {
    return staying.stream().filter(node -> !isStranded(plan, node, tile)).toList();
  }

  /** Whether a replica needs a copy, and has no room for it. */
  private boolean isStranded(MovePlan plan, NodeId node, Tile tile) {
    return heartbeats.lacks(node, tile)
        && !plan.placement.hasRoomFor(node, tile, Placement.RESERVES_AFTER_REPAIR);
  }

  /**
   * Nothing else happens to a tile until its incoming replicas are late. They may only be slow, so
   * they then go on, but the tile is tended as if it had none.
   */
  private boolean isLate(Tile tile) {
    long now = context.nowNanos();
    return now - incomingSinceNanos.computeIfAbsent(tile.id(), _ -> now)
            > LATE_GIVE_UPS * context.tuning().giveUpNanos() * tile.incoming().size()
        && underWay(tile).size() < Placement.COPIES
        && tile.incoming().stream().allMatch(node -> heartbeats.lacks(node, tile));
  }

  private List<NodeId> underWay(Tile tile) {
    return tile.incoming().stream().filter(node -> !heartbeats.isStuck(node, tile)).toList();
  }

  /**
   * Puts the incoming replicas that have caught up into service. It drops those that have failed or
   * have nothing to copy, unless they may have what no running replica has.
   */
  private void admit(MovePlan plan, Tile tile) {
    var replicas = new ArrayList<>(tile.replicas());
    var incoming = new ArrayList<NodeId>();
    Gaps gaps = plan.draft.gaps;
    for (NodeId node : tile.incoming()) {
      if (plan.placement.isFit(plan.placement.info(node))) {
        if (!gaps.isGone(tile.id()) || !heartbeats.hasFoundNoCopy(node, tile)) {
          (heartbeats.serves(node, tile) ? replicas : incoming).add(node);
        }
      } else if (!heartbeats.hasFoundNoCopy(node, tile)
          && tile.replicas().stream().noneMatch(replica -> heartbeats.hasAll(replica, tile))) {
        // As a replica it holds up no repair.
        boolean givenUp = plan.placement.info(node).health() == NodeInfo.Health.GIVEN_UP;
        (givenUp || gaps.lacksReadings(tile.id()) ? replicas : incoming).add(node);
      }
    }
    if (incoming.size() < tile.incoming().size()) {
      plan.draft.place(tile, replicas, incoming);
      movesCounter.accept(replicas.size() - tile.replicas().size());
    }
  }

  /**
   * Adds all the readers that a tile's searches need at once. Each must stay cooler than the
   * replicas are, or a general overload would add readers everywhere, and they would keep it going.
   */
  private void addReaders(MovePlan plan, Tile tile) {
    Placement placement = plan.placement;
    int replicas = tile.replicas().size();
    Placement.Heat heat = placement.heatOf(tile);
    var readers = new ArrayList<NodeId>();
    while (heat.searching() > scaled(ADD_READER_CORES) * (replicas + readers.size())) {
      NodeId node =
          plan.candidate(
              tile,
              Stream.concat(tile.replicas().stream(), readers.stream()).toList(),
              Placement.RESERVES_AFTER_MOVE);
      double theirs =
          tile.replicas().stream().mapToDouble(one -> placement.heatWith(one, 0)).sum() / replicas;
      // A spare would bring no core that the replicas lack.
      if (node == null
          || placement.isSpared(node, Measure.HEAT)
          || placement.heatWith(node, heat.coresOfEach(replicas + readers.size() + 1)) > theirs) {
        break;
      }
      readers.add(node);
    }
    if (!readers.isEmpty()) {
      plan.addIncoming(tile, readers);
      readersCounter.accept(readers.size());
    }
  }

  /**
   * Whether a tile's trouble is its rows: it is about to be divided, or its replicas are behind. A
   * new reader would then be further behind, and hold back the credit.
   */
  private boolean isOutgrown(MovePlan plan, Tile tile) {

    return tile.box().untilMillis() == Box.FOREVER
        && (usualTiles(plan.placement.activity(tile).rowsPerSecond()) > TileCounts.HEAVY
            || !tile.replicas().stream().allMatch(heartbeats::keepsUp));
  }

  /** Readers stay for as long as they have enough to do. */
  private int wanted(MovePlan plan, Tile tile, int staying) {
    double cores = plan.placement.activity(tile).queryCores();
    return staying > plan.copies && cores > scaled(KEEP_READER_CORES) * (staying - 1)
        ? staying
        : plan.copies;
  }

  /** A tile that is sized for fewer rows than usual is sized for fewer queries too. */
  private double scaled(double cores) {
    return cores * Math.min(1, usualTiles(context.tuning().tileRowsPerSecond()));
  }

  private double usualTiles(double rowsPerSecond) {
    return rowsPerSecond * context.tuning().rowWeight() / USUAL_ROWS_PER_SECOND;
  }

  /** A replica that has no room for its rows is kept for its zone only if the rest share one. */
  private void dropWorst(MovePlan plan, Tile tile) {
    Measure measure = plan.measure(tile);
    boolean written =
        context.cuts().lastTouch(tile.id()) > plan.draft.trim
            || tile.box().untilMillis() == Box.FOREVER;
    NodeId worst =
        Collections.max(
            tile.replicas(),
            Comparator.comparing((NodeId node) -> plan.placement.info(node).isLeaving())
                .thenComparingInt(node ->
                    Math.min(
                        plan.placement.machines(without(tile.replicas(), node)), Placement.COPIES))
                .thenComparing(
                    node -> isStranded(plan, node, tile) || (written && heartbeats.isFull(node)))
                .thenComparingInt(node -> plan.placement.spread(without(tile.replicas(), node)))
                .thenComparing(node -> !plan.placement.isFit(plan.placement.info(node)))
                .thenComparingDouble(node -> plan.placement.load(node, measure)));
    List<NodeId> rest = without(tile.replicas(), worst);
    List<NodeId> serving = rest.stream().filter(node -> heartbeats.serves(node, tile)).toList();
    // A draining node waits for the node that should follow it.
    boolean thins =
        plan.placement.info(worst).draining()
            && heartbeats.holds(worst, tile)
            && plan.couldSpreadFurther(tile, rest);
    if (serving.size() >= plan.copies
        && plan.draft.map.isSpread(serving)
        && (plan.draft.map.outlivesAZone(serving)
            || plan.placement.info(worst).health() == NodeInfo.Health.GIVEN_UP)
        && !thins
        && heartbeats.verify(serving, tile)) {
      plan.draft.place(tile, rest, underWay(tile));
      plan.placement.addTile(worst, -plan.placement.heat(tile), -plan.placement.rows(tile));
    }
  }
}
