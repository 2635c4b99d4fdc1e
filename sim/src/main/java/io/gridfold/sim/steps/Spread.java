package io.gridfold.sim.steps;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.world.World;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks that no change to the voters or a tile's replicas leaves them on fewer machines or zones.
 * A node at fault may be dropped, and a zone that has one may be left. The world owns it.
 */
record Spread(World world, Predicate<NodeId> isAtFault) implements Steps.Sets {
  @Override
  public void onChange(String what, List<NodeId> before, List<NodeId> after, ClusterMap map) {
    Set<String> troubledZones =
        map.nodes().stream()
            .filter(node -> isAtFault.test(node.id()))
            .map(NodeInfo::zone)
            .collect(Collectors.toSet());
    Stream<NodeInfo> sound = nodes(before, map).filter(node -> !isAtFault.test(node.id()));
    Stream<NodeInfo> calm = nodes(before, map).filter(node -> !troubledZones.contains(node.zone()));
    if (span(nodes(after, map), NodeInfo::machine) < span(sound, NodeInfo::machine)
        || span(nodes(after, map), NodeInfo::zone) < span(calm, NodeInfo::zone)) {
      world.fail(
          Invariant.COPIES_NEVER_THIN.broken(what + " went from " + before + " to " + after));
    }
  }

  private static Stream<NodeInfo> nodes(List<NodeId> ids, ClusterMap map) {
    return ids.stream().map(map::node).filter(Objects::nonNull);
  }

  private static long span(Stream<NodeInfo> nodes, Function<NodeInfo, String> place) {
    return nodes.map(place).distinct().limit(3).count();
  }
}
