package io.gridfold.control.policy;

import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.placement.Agenda;
import io.gridfold.control.placement.MovePlan;
import io.gridfold.control.placement.NodeLists;
import io.gridfold.control.placement.Placement;
import io.gridfold.control.placement.Placement.Measure;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts moves from the most loaded nodes, one at a time from each: of warm tiles by the cores that
 * they take, or of the others by their size. A move must narrow the gap by a margin, so none is
 * undone. A warm tile's move costs its new node about a core for a minute, and the cores that tiles
 * take are a noisy figure, so that gap must also be wide. Any gap must have lasted. A tile that is
 * much written never moves: its next layer goes elsewhere, which needs no copy.
 */
final class Balancer {
  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);
  private static final double WARM_RATIO = 2;
  private static final double ABOVE_MEAN = 1.2;
  private static final double MARGIN = 1.6;

  private static final int TILES_TRIED = 4;
  private static final long RECENT_MILLIS = 3_600_000;

  private final LastHeartbeats heartbeats;
  private final MovePlan plan;
  private final Placement placement;
  private final Measure measure;
  private final long nowMillis;

  Balancer(LastHeartbeats heartbeats, MovePlan plan, Measure measure, long nowMillis) {
    this.nowMillis = nowMillis;
    this.heartbeats = heartbeats;
    this.plan = plan;
    this.placement = plan.placement;
    this.measure = measure;
  }

  /** Only those of the overloaded nodes that pass the test lose a tile. */
  void plan(Collection<Tile> agenda, Predicate<NodeId> ripe) {
    ClusterMap map = plan.draft.map;
    var nodes =
        map.nodes().stream()
            .filter(NodeInfo::takesWork)
            .map(NodeInfo::id)
            .filter(node -> !placement.isSpared(node, measure))
            .sorted(Comparator.comparingDouble(node -> -placement.load(node, measure)))
            .toList();
    if (nodes.size() <= Placement.COPIES) {
      return;
    }
    double mean =
        nodes.stream().mapToDouble(node -> placement.load(node, measure)).average().orElseThrow();
    double least = placement.load(nodes.getLast(), measure);
    var overloaded =
        nodes.stream()
            .filter(node ->
                placement.load(node, measure) > Math.max(ABOVE_MEAN * mean, ratio() * least))
            .filter(node ->
                measure == Measure.ROWS || placement.usedRoom(node, 0) > Placement.BUSY_ROOM)
            .filter(ripe)
            .toList();
    if (overloaded.isEmpty()) {
      return;
    }
    var tiles = new TreeSet<>(Comparator.comparingInt(Tile::id));
    tiles.addAll(agenda);
    tiles.addAll(Agenda.someOn(map, overloaded));
    var movable = new HashMap<NodeId, List<Tile>>();
    var busy = new HashSet<NodeId>();
    for (Tile tile : tiles) {
      if (tile.isPlanned()
          || !tile.incoming().isEmpty()
          || plan.draft.changes(tile)
          || !tile.replicas().stream().allMatch(node -> heartbeats.holds(node, tile))) {
        busy.addAll(tile.replicas());
      } else if (plan.measure(tile) == measure
          && tile.replicas().size() == Placement.COPIES
          && placement.heatOf(tile).writing() <= MovePlan.WARM_CORES
          && (measure == Measure.HEAT
              ? !isCooling(tile)
              : !(isTooYoung(tile) || isInWindows(tile)))) {
        tile.replicas()
            .forEach(node -> movable.computeIfAbsent(node, _ -> new ArrayList<>()).add(tile));
      }
    }
    for (NodeId node : overloaded) {
      if (!busy.contains(node)) {
        unload(
            node,
            movable.getOrDefault(node, List.of()),
            placement.load(node, measure) - least,
            busy);
      }
    }
  }

  private void unload(NodeId node, List<Tile> tiles, double widestGap, Set<NodeId> busy) {
    var choices =
        tiles.stream()
            .filter(tile -> size(tile, node) > 0 && MARGIN * size(tile, node) < widestGap)
            .sorted(Comparator.comparingDouble(tile -> -size(tile, node)))
            .limit(TILES_TRIED)
            .toList();
    for (Tile tile : choices) {
      List<NodeId> rest = NodeLists.without(tile.replicas(), node);
      NodeId to =
          plan.draft.changes(tile)
              ? null
              : plan.candidate(tile, rest, Placement.RESERVES_AFTER_MOVE);
      if (to != null
          && !placement.isSpared(to, measure)
          && placement.load(node, measure) > ratio() * placement.load(to, measure)
          && placement.load(node, measure) - placement.load(to, measure)
              > MARGIN * Math.max(size(tile, node), size(tile, to))
          && placement.spread(NodeLists.with(rest, to)) >= placement.spread(tile.replicas())) {
        LOG.info(
            "moving tile {} from {} to {}, to even out their {}",
            tile.id(),
            node,
            to,
            measure == Measure.HEAT ? "load" : "size");
        plan.addIncoming(tile, List.of(to));
        busy.addAll(tile.replicas());
        return;
      }
    }
  }

  /** An open tile that no trim has passed may only seem cold, since its rate is not yet known. */
  private boolean isTooYoung(Tile tile) {
    return tile.box().untilMillis() == Box.FOREVER && tile.bornAt() > plan.draft.trim;
  }

  /**
   * Whether queries read its recent rows. The emptiest node may never have searched, and would slow
   * them all. An older tile moves even if it is read a little, or it might never move.
   */
  private boolean isInWindows(Tile tile) {
    Placement.Heat heat = placement.heatOf(tile);
    long untilMillis = tile.box().untilMillis();
    return heat.searching() > 0
        && (untilMillis == Box.FOREVER
            ? heat.writing() > 0
            : untilMillis > nowMillis - RECENT_MILLIS);
  }

  /** The windows are leaving a tile that was just closed, so a copy would come too late to pay. */
  private boolean isCooling(Tile tile) {
    return tile.box().untilMillis() < Box.FOREVER && isInWindows(tile);
  }

  private double ratio() {
    return measure == Measure.HEAT ? WARM_RATIO : 1;
  }

  /** What the tile adds to a node's load. */
  private double size(Tile tile, NodeId node) {
    return measure == Measure.ROWS
        ? (double) placement.rows(tile)
        : placement.heat(tile) / Math.max(1, placement.info(node).cores());
  }
}
