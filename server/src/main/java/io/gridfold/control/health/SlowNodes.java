package io.gridfold.control.health;

import io.gridfold.env.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which nodes are slower than their tiles explain, so that a large cluster can give them fewer.
 * Credits leave one slow replica behind, but two would set their tile's pace. Owned by the main
 * loop.
 */
public final class SlowNodes {
  private static final double UP_A_SECOND = 0.05;
  private static final double DOWN_A_SECOND = 0.002;
  private static final double FREE = 0.5;

  /** From 0 to 1. It rises while a node says that it is slow, and falls slowly after. */
  private final Map<NodeId, Double> scores = new HashMap<>();

  private double usualScore;

  void advance(long nanos, List<NodeId> slow, List<NodeId> holders) {
    double seconds = (double) nanos / 1e9;
    slow.forEach(node -> scores.merge(node, (UP_A_SECOND + DOWN_A_SECOND) * seconds, Double::sum));
    scores.replaceAll((_, value) -> Math.min(1, value - DOWN_A_SECOND * seconds));
    scores.values().removeIf(value -> value <= 0);
    double[] sorted = holders.stream().mapToDouble(this::score).sorted().toArray();
    usualScore = sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  /**
   * From 0 to 1. It counts only a score that is well above most holders': every node is slow with
   * its first tile, until its code is compiled, and under a general overload a move only adds work.
   */
  public double slowness(NodeId node) {
    return Math.max(0, score(node) - usualScore - FREE) / (1 - FREE);
  }

  private double score(NodeId node) {
    return scores.getOrDefault(node, 0.0);
  }
}
