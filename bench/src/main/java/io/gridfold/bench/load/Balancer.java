package io.gridfold.bench.load;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Takes the nodes in turn, as a load balancer would: it passes over one that has just been silent,
 * and one that a drill has taken away. Any thread may use it.
 */
public final class Balancer {
  private static final long SHUN_NANOS = 1_000_000_000;

  private final AtomicLong turn = new AtomicLong();
  private final AtomicLongArray shunnedUntilNanos;
  private final AtomicLongArray awayUntilNanos;
  private volatile boolean takesSilentNodesAway;

  Balancer(int nodes) {
    shunnedUntilNanos = new AtomicLongArray(nodes);
    awayUntilNanos = new AtomicLongArray(nodes);
  }

  public int pick() {
    long now = Clock.nanos();
    int nodes = awayUntilNanos.length();
    int fallback = 0;
    long first = turn.getAndIncrement();
    for (int tries = 0; tries < 2 * nodes; tries++) {
      long position = tries == 0 ? first : tries < nodes ? turn.getAndIncrement() : first + tries;
      int node = (int) (position % nodes);
      if (awayUntilNanos.get(node) <= now) {
        if (shunnedUntilNanos.get(node) <= now) {
          return node;
        }
        fallback = node;
      }
    }
    return fallback;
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
