package io.gridfold.control;

import io.gridfold.env.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which nodes are slower than their tiles explain. Owned by the main loop. */
final class Handicaps {
  private static final double UP_A_SECOND = 0.05;
  private static final double DOWN_A_SECOND = 0.002;
  private static final double FREE = 0.5;

  /** From 0 to 1. It rises while a node is strained, and falls slowly after. */
  private final Map<NodeId, Double> strain = new HashMap<>();

  private double usualStrain;

  void advance(long nanos, List<NodeId> strained, List<NodeId> holders) {
    double seconds = (double) nanos / 1e9;
    strained.forEach(
        node -> strain.merge(node, (UP_A_SECOND + DOWN_A_SECOND) * seconds, Double::sum));
    strain.replaceAll((_, value) -> Math.min(1, value - DOWN_A_SECOND * seconds));
    strain.values().removeIf(value -> value <= 0);
    double[] sorted = holders.stream().mapToDouble(this::strain).sorted().toArray();
    usualStrain = sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  /**
   * From 0 to 1. It counts only strain that is well above most holders': every node is slow with
   * its first tile, until its code is compiled, and under a general overload a move only adds work.
   */
  double of(NodeId node) {
    return Math.max(0, strain(node) - usualStrain - FREE) / (1 - FREE);
  }

  private double strain(NodeId node) {
    return strain.getOrDefault(node, 0.0);
  }
}
