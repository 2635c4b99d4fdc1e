package io.gridfold.ledger.map;

import io.gridfold.env.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntArrayList;

/**
 * Numbers the nodes that hold tiles, from 1, and counts each one's tiles. A node that holds none
 * may lose its number to another.
 */
final class NodeNumbers {
  private static final int MOST = 0xffff;

  private final List<NodeId> nodes = new ArrayList<>();
  private final IntArrayList counts = new IntArrayList();
  private final Map<NodeId, Integer> numbers = new HashMap<>();

  NodeNumbers(List<NodeId> inOrder) {
    inOrder.forEach(this::append);
  }

  NodeId node(int number) {
    return nodes.get(number - 1);
  }

  /** 0 if it has none. */
  int number(NodeId node) {
    return numbers.getOrDefault(node, 0);
  }

  int highest() {
    return nodes.size();
  }

  int tilesOn(NodeId node) {
    return number(node) == 0 ? 0 : counts.getInt(number(node) - 1);
  }

  /** Counts one more tile on a node, which has a number from then on. */
  void add(NodeId node) {
    if (number(node) == 0) {
      int unused = counts.indexOf(0);
      if (unused < 0) {
        append(node);
      } else {
        numbers.remove(nodes.set(unused, node));
        numbers.put(node, unused + 1);
      }
    }
    count(number(node), 1);
  }

  void count(int number, int moreTiles) {
    counts.setInt(number - 1, counts.getInt(number - 1) + moreTiles);
  }

  List<NodeId> inOrder() {
    return List.copyOf(nodes);
  }

  private void append(NodeId node) {
    if (nodes.size() == MOST) {
      throw new IllegalStateException("at most " + MOST + " nodes can hold tiles at once");
    }
    nodes.add(node);
    counts.addInt(0);
    numbers.put(node, nodes.size());
  }
}
