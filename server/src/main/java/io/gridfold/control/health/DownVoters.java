package io.gridfold.control.health;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import java.util.HashMap;
import java.util.Map;

/**
 * Since when this node's map has shown each voter as down. Followers count too, so a change of
 * leader does not start the count again. Owned by the main loop.
 */
public final class DownVoters {
  private final Context context;
  private final Map<NodeId, Long> sinceNanos = new HashMap<>();

  public DownVoters(Context context) {
    this.context = context;
    context.view().onAdvance(this::review);
  }

  /** Whether it has been silent for the time after which it may be dropped. */
  public boolean isLongGone(NodeId voter) {
    return sinceNanos.get(voter) instanceof Long since
        && context.nowNanos() - since + context.tuning().downNanos()
            > context.tuning().dropVoterNanos();
  }

  private void review() {
    sinceNanos
        .keySet()
        .removeIf(node -> context.map().node(node) == null || context.map().isUp(node));
    for (NodeId voter : context.map().header().voters().current()) {
      if (!context.map().isUp(voter)) {
        sinceNanos.putIfAbsent(voter, context.nowNanos());
      }
    }
  }
}
