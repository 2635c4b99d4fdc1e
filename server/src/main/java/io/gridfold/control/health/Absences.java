package io.gridfold.control.health;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.NodeInfo;
import java.util.HashMap;
import java.util.Map;

/**
 * When this node first saw each node given up. It outlives a term, so that elections do not put off
 * a repair. Owned by the main loop.
 */
public final class Absences {
  private final Context context;
  private Map<NodeId, Long> sinceNanos = Map.of();
  private long seenCut;

  public Absences(Context context) {
    this.context = context;
    context.view().onAdvance(this::note);
  }

  private void note() {
    if (seenCut != context.map().nodesChangedAt()) {
      seenCut = context.map().nodesChangedAt();
      var now = new HashMap<NodeId, Long>();
      for (NodeInfo node : context.map().nodes()) {
        if (node.health() == NodeInfo.Health.GIVEN_UP) {
          now.put(node.id(), sinceNanos.getOrDefault(node.id(), context.nowNanos()));
        }
      }
      sinceNanos = now;
    }
  }

  /** How long the node has been given up, or 0. */
  public long nanos(NodeId node) {
    return sinceNanos.get(node) instanceof Long since ? context.nowNanos() - since : 0;
  }
}
