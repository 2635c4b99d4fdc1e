package io.gridfold.query;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Hashing;

/**
 * How long each replica has lately taken to answer this gateway, and a lottery weighted by that. A
 * replica that takes twice as long wins a quarter as often. Each still wins some, so gateways do
 * not all rush to the quickest, and a key keeps its winner while the weights stay alike. Owned by
 * the main loop.
 */
final class Slowness {
  /** Differences well below this are noise. */
  private static final double BASE_NANOS = 2.0 * Tuning.MILLIS;

  private static final long MOST_NANOS = Tuning.SECONDS;

  /** So many open shares count as twice the time, which tells of a stall before any answer does. */
  private static final double DOUBLING_SHARES = 8;

  private static final class Seen {
    double meanNanos;
    int openShares;
  }

  private final Map<NodeId, Seen> nodes = new HashMap<>();

  void onAsked(NodeId node) {
    nodes.computeIfAbsent(node, _ -> new Seen()).openShares++;
  }

  /** Follows each {@link #onAsked} once, whether or not the node answered. */
  void onSettled(NodeId node) {
    if (nodes.get(node) instanceof Seen seen) {
      seen.openShares--;
    }
  }

  void onTook(NodeId node, long nanos) {
    if (nodes.get(node) instanceof Seen seen) {
      seen.meanNanos += ((double) Math.min(nanos, MOST_NANOS) - seen.meanNanos) / 16;
    }
  }

  /** Lets a replica that is seldom asked win its share back. Says whether anything is left. */
  boolean fade() {
    nodes.values().forEach(seen -> seen.meanNanos *= 0.8);
    nodes.values().removeIf(seen -> seen.openShares == 0 && seen.meanNanos < BASE_NANOS / 16);
    return !nodes.isEmpty();
  }

  /**
   * Whether a peer should take a key off this node. It takes none until it is twice as quick, so
   * nodes that are all busy pass nothing on, and half when it is four times as quick.
   */
  boolean relieves(NodeId peer, NodeId self, int key) {
    return draw(self, key) * meanNanos(self) > 2 * (BASE_NANOS + meanNanos(peer));
  }

  private double meanNanos(NodeId node) {
    return nodes.get(node) instanceof Seen seen ? seen.meanNanos : 0;
  }

  /** Between 0 and 1. */
  private static double draw(NodeId node, int key) {
    int hash = Hashing.hash(((long) key << Integer.SIZE) + node.hashCode());
    return (Integer.toUnsignedLong(hash) + 0.5) / 0x1p32;
  }

  /** The lowest ticket for a key wins. */
  double ticket(NodeId node, int key) {
    double nanos = expectedNanos(node);
    return -StrictMath.log(draw(node, key)) * nanos * nanos;
  }

  private double expectedNanos(NodeId node) {
    return nodes.get(node) instanceof Seen seen
        ? (BASE_NANOS + seen.meanNanos) * (1 + seen.openShares / DOUBLING_SHARES)
        : BASE_NANOS;
  }
}
