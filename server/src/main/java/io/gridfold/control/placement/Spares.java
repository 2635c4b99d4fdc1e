package io.gridfold.control.placement;

import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.NodeInfo.MachineShare;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the nodes that get no streams and no tiles in use while others will do. Each process pays
 * for its own compiling, messages and wake-ups, so of the nodes that share some cores, one for each
 * core does that work. More join them when their rows need more memory. The spares are gateways,
 * hold history, and step in for a node that fails.
 */
public final class Spares {
  /** A node keeps the recent rows of so large a feed in each MiB of its memory. */
  private static final double ROWS_PER_SECOND_A_MIB = 100;

  private record CoreSet(String machine, String list, int cores) {}

  private Spares() {}

  static Set<NodeId> of(ClusterMap map, LastHeartbeats heartbeats, Predicate<NodeInfo> isFit) {
    var groups = new HashMap<CoreSet, List<NodeInfo>>();
    for (NodeInfo node : map.nodes()) {
      if (node.share() instanceof MachineShare share && isFit.test(node)) {
        var cores = new CoreSet(node.machine(), share.coreList(), share.cores());
        groups.computeIfAbsent(cores, _ -> new ArrayList<>()).add(node);
      }
    }
    // The sort is stable, so the same nodes work from one plan to the next.
    var bestFirst =
        Comparator.comparing((NodeInfo node) -> heartbeats.slowNodes.slowness(node.id()) > 0)
            .thenComparing(node -> map.header().voters().current().contains(node.id()));
    var spares = new HashSet<NodeId>();
    groups.forEach((set, nodes) -> {
      nodes.sort(bestFirst);
      int working =
          Math.max(Math.max(set.cores, Placement.COPIES), neededForMemory(nodes, heartbeats));
      nodes.stream().skip(working).forEach(node -> spares.add(node.id()));
    });
    return spares;
  }

  /** How many of the first nodes have the memory for the rows that all of them take. */
  private static int neededForMemory(List<NodeInfo> nodes, LastHeartbeats heartbeats) {
    double rowsPerSecond =
        nodes.stream()
            .flatMap(node -> heartbeats.activities(node.id()).moving().stream())
            .mapToDouble(LastHeartbeats.Activity::rowsPerSecond)
            .sum();
    int needed = 0;
    for (; needed < nodes.size() && rowsPerSecond > 0; needed++) {
      rowsPerSecond -= rowsPerSecondInMemory(nodes.get(needed));
    }
    return needed;
  }

  /** The feed whose recent rows fill the node's memory, if that is known. */
  public static double rowsPerSecondInMemory(NodeInfo node) {
    return node.share() instanceof MachineShare share
        ? ROWS_PER_SECOND_A_MIB * (double) share.memoryMib()
        : Double.POSITIVE_INFINITY;
  }
}
