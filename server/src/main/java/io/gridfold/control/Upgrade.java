package io.gridfold.control;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.ClusterMap;
import io.gridfold.ledger.Feature;
import io.gridfold.ledger.NodeInfo;
import java.util.List;

/** Raises the ledger's feature level once the present start of every node has it. */
record Upgrade(LastHeartbeats heartbeats) implements Policy {
  /** The nodes that keep the cluster from a level. A silent one may run any release. */
  static List<NodeId> below(int level, ClusterMap map, LastHeartbeats heartbeats) {
    return map.header().featureLevel() >= level
        ? List.of()
        : map.nodes().stream()
            .map(NodeInfo::id)
            .filter(node ->
                !(heartbeats.last(node) instanceof Heartbeat beat && beat.featureLevel() >= level))
            .toList();
  }

  @Override
  public void plan(Draft draft) {
    if (below(Feature.LEVEL, draft.map, heartbeats).isEmpty()) {
      draft.featureLevel = Feature.LEVEL;
    }
  }
}
