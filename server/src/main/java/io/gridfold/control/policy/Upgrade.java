package io.gridfold.control.policy;

import io.gridfold.control.health.Heartbeat;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Policy;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.FeatureLevel;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.TileHold;
import java.util.List;

/** Raises the ledger's feature level once the present start of every node has it. */
public record Upgrade(LastHeartbeats heartbeats) implements Policy {

  /** The nodes that keep the cluster from a level. A silent one may run any release. */
  public static List<NodeId> below(int level, ClusterMap map, LastHeartbeats heartbeats) {
    return map.header().featureLevel() >= level
        ? List.of()
        : map.nodes().stream()
            .filter(node -> !isWrittenOff(node, map))
            .map(NodeInfo::id)
            .filter(node ->
                !(heartbeats.last(node) instanceof Heartbeat beat && beat.featureLevel() >= level))
            .toList();
  }

  /** A lost node stays in the map until its loss is accepted, and that needs the newest level. */
  private static boolean isWrittenOff(NodeInfo node, ClusterMap map) {
    return node.health() == NodeInfo.Health.GIVEN_UP
        && (node.draining() || map.gaps().holds().stream().anyMatch(TileHold::lacksReadings));
  }

  @Override
  public void plan(Draft draft) {
    if (below(FeatureLevel.NEWEST, draft.map, heartbeats).isEmpty()) {
      draft.featureLevel = FeatureLevel.NEWEST;
    }
  }
}
