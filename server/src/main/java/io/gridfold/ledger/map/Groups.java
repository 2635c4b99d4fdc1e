package io.gridfold.ledger.map;

import io.gridfold.env.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The nodes in groups of about the square root of their number. A stream's writer reaches a whole
 * group through one of its members, which serves about as many streams as there are groups. So no
 * node talks to more than a few times that root. No promise depends on nodes' agreeing on this.
 */
public final class Groups {
  private final Map<NodeId, Integer> groupOf = new HashMap<>();
  private final List<List<NodeId>> relays = new ArrayList<>();
  private final Map<Integer, Integer> columnOfStream = new HashMap<>();

  Groups(ClusterMap map) {
    // Tiles are first placed on three nodes in a row, and a group gets one copy for all three.
    int size = 3 * (int) Math.ceil(Math.sqrt(map.nodes().size()) / 3);
    for (NodeInfo node : map.nodes()) {
      if (groupOf.size() % size == 0) {
        relays.add(new ArrayList<>());
      }
      groupOf.put(node.id(), relays.size() - 1);
      if (node.isUp() && !map.header().voters().contains(node.id())) {
        relays.getLast().add(node.id());
      }
    }
    map.openStreams()
        .forEach(stream ->
            columnOfStream.put(stream.id(), columnOfStream.size() / Math.max(1, relays.size())));
  }

  /** Whether relays would spare a writer half of its messages to so many nodes. */
  public boolean areFarFewerThan(int nodes) {
    return 2 * relays.size() < nodes;
  }

  /** The node through which a stream reaches another, which is that one if no relay will do. */
  public NodeId relay(int stream, NodeId to, Predicate<NodeId> isSilent) {
    List<NodeId> members = groupOf.get(to) instanceof Integer group ? relays.get(group) : List.of();
    int column = columnOfStream.getOrDefault(stream, 0);
    for (int i = 0; i < members.size(); i++) {
      NodeId member = members.get((column + i) % members.size());
      if (!isSilent.test(member)) {
        return member;
      }
    }
    return to;
  }
}
