package io.gridfold.control.placement;

import io.gridfold.env.NodeId;
import java.util.List;
import java.util.stream.Stream;

/** Copies of a replica set with one node more or less. */
public final class NodeLists {
  private NodeLists() {}

  public static List<NodeId> with(List<NodeId> nodes, NodeId node) {
    return Stream.concat(nodes.stream(), Stream.of(node)).toList();
  }

  public static List<NodeId> without(List<NodeId> nodes, NodeId node) {
    return nodes.stream().filter(other -> !other.equals(node)).toList();
  }
}
