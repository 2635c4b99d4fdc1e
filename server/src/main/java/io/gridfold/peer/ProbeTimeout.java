package io.gridfold.peer;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import java.util.HashMap;
import java.util.Map;

/**
 * How long each peer may take to answer a probe. Every answer that comes after the peer was taken
 * for silent raises it by half, and it halves every few seconds, so it settles where such mistakes
 * are rare. One long pause counts no more than one short one. Owned by the main loop.
 */
final class ProbeTimeout {
  static final long MOST_NANOS = 250 * Tuning.MILLIS;
  static final long HALF_LIFE_NANOS = 3 * Tuning.SECONDS;

  /** The time-out for a peer when it last answered a probe. */
  private record Raised(long nanos, long atNanos) {}

  private final long leastNanos;
  private final Map<NodeId, Raised> raised = new HashMap<>();

  ProbeTimeout(long leastNanos) {
    this.leastNanos = leastNanos;
  }

  long nanos(NodeId node, long nowNanos) {
    return raised.get(node) instanceof Raised last
        ? Math.max(leastNanos, decayed(last, nowNanos))
        : leastNanos;
  }

  /** Whether a slow peer has answered so lately that another probe would only add to its load. */
  boolean isResting(NodeId node, long nowNanos) {
    return raised.get(node) instanceof Raised last
        && nowNanos - last.atNanos < 2 * (last.nanos - leastNanos);
  }

  void onAnswer(NodeId node, long tookNanos, long nowNanos) {
    long nanos = nanos(node, nowNanos);
    if (tookNanos > nanos) {
      raised.values().removeIf(last -> decayed(last, nowNanos) <= leastNanos);
      raised.put(node, new Raised(Math.min(MOST_NANOS, nanos * 3 / 2), nowNanos));
    } else if (nanos > leastNanos) {
      raised.put(node, new Raised(nanos, nowNanos));
    }
  }

  private static long decayed(Raised last, long nowNanos) {
    double halvings = (double) (nowNanos - last.atNanos) / HALF_LIFE_NANOS;
    return (long) ((double) last.nanos * StrictMath.pow(0.5, halvings));
  }
}
