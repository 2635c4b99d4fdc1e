package io.gridfold.control.policy;

import io.gridfold.control.placement.Draft;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.NodeInfo;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps the ledger's list of the nodes without which it went on, after its members had rebooted. If
 * their disks were old, such a node's process still follows the fork that they lost, under the same
 * cuts and ids. So no node takes its data until it has registered anew, or has ended a round in
 * this fork. Owned by the main loop.
 */
public final class Unheard {
  /** Whether each is to be listed, until the map shows that. */
  private final Map<NodeId, Boolean> wanted = new TreeMap<>();

  public void add(Collection<NodeId> nodes) {
    nodes.forEach(node -> wanted.put(node, true));
  }

  public void remove(NodeId node) {
    wanted.put(node, false);
  }

  public void clear() {
    wanted.clear();
  }

  /** Call it with every draft that may register a start, since rounds can end after that. */
  void addTo(Draft draft) {
    var listed = new TreeSet<>(draft.voters.unheard());
    wanted.entrySet().removeIf(one -> listed.contains(one.getKey()) == one.getValue());
    for (NodeInfo node : draft.nodes) {
      if (node.incarnation() == draft.cut) {
        remove(node.id());
      }
    }
    draft.removedNodes.forEach(this::remove);

    listed.addAll(wanted.keySet());
    listed.removeIf(node -> !wanted.getOrDefault(node, true));
    draft.voters = draft.voters.withUnheard(listed.stream().toList());
  }
}
