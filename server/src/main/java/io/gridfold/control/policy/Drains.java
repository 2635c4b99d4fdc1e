package io.gridfold.control.policy;

import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Policy;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.NodeInfo.Drain;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pauses a drain while the cluster cannot spare the node, so that every other policy treats it as
 * one that stays. That takes even an empty node back: if it is then deleted, the cluster is only
 * where it would have been without it.
 */
public final class Drains implements Policy {
  private static final Logger LOG = LoggerFactory.getLogger(Drains.class);

  public static List<String> warnings(ClusterMap map) {
    return map.nodes().stream()
        .filter(NodeInfo::drainPaused)
        .map(node ->
            "Three copies need node %s, so its drain is paused. Add a node, or run: gridfold drain --cancel %s"
                .formatted(node.id(), node.id()))
        .toList();
  }

  /** One at a time, since each changes who stays. */
  @Override
  public void plan(Draft draft) {
    ClusterMap map = draft.map;
    for (NodeInfo node : map.nodes()) {
      if (node.drainPaused() && map.canSpare(node, NodeInfo::takesWork)) {
        LOG.info("the drain of node {} goes on", node.id());
        draft.nodes.add(node.with(Drain.ON));
        return;
      }
      if (node.draining() && node.isUp() && !map.canSpare(node, NodeInfo::takesWork)) {
        LOG.warn("the drain of node {} is paused, since three copies need it", node.id());
        draft.nodes.add(node.with(Drain.PAUSED));
        return;
      }
    }
  }
}
