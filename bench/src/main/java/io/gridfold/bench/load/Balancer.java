package io.gridfold.bench.load;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;

/**
 * Takes the nodes in turn, as a load balancer would: it passes over one that has just been silent,
 * and one that a drill has taken away. Any thread may use it.
 */
public final class Balancer {
  private static final long SHUN_NANOS = 1_000_000_000;

  private final AtomicLong turn = new AtomicLong();
  private final AtomicLong lastResortTurn = new AtomicLong();
  private final AtomicLongArray shunnedUntilNanos;
  private final AtomicLongArray awayUntilNanos;
  private volatile boolean takesSilentNodesAway;

  Balancer(int nodes) {
    shunnedUntilNanos = new AtomicLongArray(nodes);
    awayUntilNanos = new AtomicLongArray(nodes);
  }

  /** If every node has just been silent, as in an overload, they still share the load. */
  public int pick() {
    int nodes = awayUntilNanos.length();
    int next = next(turn, this::isUsable, nodes);
    return next >= 0 ? next : Math.max(0, next(lastResortTurn, node -> !isAway(node), nodes));
  }

  /** Other threads take turns too, so a second lap makes sure that no node was left out. */
  private static int next(AtomicLong turns, IntPredicate fits, int nodes) {
    for (int tries = 0; tries < 2 * nodes; tries++) {
      int node = (int) ((tries < nodes ? turns.getAndIncrement() : tries) % nodes);
      if (fits.test(node)) {
        return node;
      }
    }
    return -1;
  }

  boolean isUsable(int node) {
    return Math.max(awayUntilNanos.get(node), shunnedUntilNanos.get(node)) <= Clock.nanos();
  }

  void failed(int node, Reply.Failed failure) {
    if (failure.status() == Reply.Failed.SILENT) {
      shunnedUntilNanos.set(node, Clock.nanos() + SHUN_NANOS);
      if (takesSilentNodesAway) {
        takeAway(node);
      }
    }
  }

  /** While this is on, the caller must bring such nodes back. */
  public void takeSilentNodesAway(boolean on) {
    takesSilentNodesAway = on;
  }

  public boolean isAway(int node) {
    return awayUntilNanos.get(node) == Long.MAX_VALUE;
  }

  public void takeAway(int node) {
    awayUntilNanos.set(node, Long.MAX_VALUE);
  }

  public void bringBack(int node) {
    awayUntilNanos.set(node, Clock.nanos());
  }

  /** Whether no drill has had the node since a time. */
  boolean healthySince(int node, long nanos) {
    return awayUntilNanos.get(node) <= nanos;
  }
}
