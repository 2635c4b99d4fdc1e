package io.gridfold.control.policy;

import io.gridfold.control.health.Absences;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.placement.MovePlan;
import io.gridfold.control.placement.Placement;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Says which tiles wait for a node that is given up, since it may only be rebooting. They wait as
 * long as copying that node's data would take, and {@link Tuning#rebootNanos} at most, so a node
 * that holds little is replaced at once. It lives for one plan.
 */
final class Reboots {
  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Absences absences;
  private final MovePlan plan;
  private final Map<NodeId, Boolean> awaited = new HashMap<>();

  Reboots(Context context, LastHeartbeats heartbeats, Absences absences, MovePlan plan) {
    this.context = context;
    this.heartbeats = heartbeats;
    this.absences = absences;
    this.plan = plan;
  }

  /** Only a tile that nobody writes or much reads may wait, and only with two sound copies. */
  boolean mayWait(Tile tile, List<NodeId> staying) {
    return staying.size() == tile.replicas().size() - 1
        && staying.size() >= 2
        && context.cuts().lastTouch(tile.id()) <= context.view().trim()
        && plan.measure(tile) == Placement.Measure.ROWS
        && staying.stream()
            .allMatch(node -> context.map().isUp(node) && !heartbeats.lacks(node, tile))
        && context.map().isSpread(staying)
        && tile.replicas().stream()
            .allMatch(
                node -> staying.contains(node) || awaited.computeIfAbsent(node, this::isAwaited));
  }

  private boolean isAwaited(NodeId node) {
    long nanos = absences.givenUpNanos(node);
    if (plan.placement.info(node).drain() != NodeInfo.Drain.NONE
        || heartbeats.keepsCrashing(node)
        || nanos >= context.tuning().rebootNanos()) {
      return false;
    }
    // A new leader does not know the sizes yet.
    if (context.map().nodes().stream()
        .anyMatch(one -> one.isUp() && !heartbeats.hasAllLoads(one.id()))) {
      return true;
    }
    double bytes =
        context
            .map()
            .tiles()
            .on(List.of(node))
            .filter(tile -> tile.replicas().contains(node))
            .mapToDouble(tile -> plan.placement.activity(tile).load().sealedBytes())
            .sum();
    return nanos < bytes / context.tuning().copyBytesPerSecond() * Tuning.SECONDS;
  }
}
