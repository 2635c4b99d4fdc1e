package io.gridfold.control.health;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.NodeInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Since when this node's map has shown each node as down, and as given up. Followers count too, so
 * that elections put off no repair. Owned by the main loop.
 */
public final class Absences {
  private final Context context;
  private Map<NodeId, Long> downSinceNanos = Map.of();
  private Map<NodeId, Long> givenUpSinceNanos = Map.of();
  private long seenCut;

  public Absences(Context context) {
    this.context = context;
    context.view().onAdvance(this::note);
  }

  private void note() {
    if (seenCut != context.map().nodesChangedAt()) {
      seenCut = context.map().nodesChangedAt();
      downSinceNanos = since(downSinceNanos, node -> !node.isUp());
      givenUpSinceNanos =
          since(givenUpSinceNanos, node -> node.health() == NodeInfo.Health.GIVEN_UP);
    }
  }

  private Map<NodeId, Long> since(Map<NodeId, Long> before, Predicate<NodeInfo> absent) {
    var now = new HashMap<NodeId, Long>();
    for (NodeInfo node : context.map().nodes()) {
      if (absent.test(node)) {
        now.put(node.id(), before.getOrDefault(node.id(), context.nowNanos()));
      }
    }
    return now;
  }

  /** How long the node has been silent, or 0 unless it is down. */
  public long silentNanos(NodeId node) {
    return downSinceNanos.get(node) instanceof Long since
        ? context.nowNanos() - since + context.tuning().downNanos()
        : 0;
  }

  /** How long the node has been given up, or 0. */
  public long givenUpNanos(NodeId node) {
    return givenUpSinceNanos.get(node) instanceof Long since ? context.nowNanos() - since : 0;
  }
}
