package io.gridfold.peer;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import java.util.HashMap;
import java.util.Map;

/**
 * How long each peer takes to answer a small request: a smoothed time and its deviation, as TCP
 * keeps them. A peer that has not been timed counts as quick. Owned by the main loop.
 */
final class ReplyTimes {
  /** One long pause must not count for long after it. */
  private static final long MOST_NANOS = Tuning.SECONDS;

  /** The least time stands for so long, unless a lesser one comes. */
  private static final long LEAST_STANDS_NANOS = 10 * Tuning.SECONDS;

  private static final Timed NEVER = new Timed(0, 0, 0, 0, 0);

  private record Timed(
      long meanNanos, long deviationNanos, long atNanos, long leastNanos, long leastAtNanos) {}

  private final Map<NodeId, Timed> peers = new HashMap<>();

  void onReply(NodeId peer, long tookNanos, long nowNanos) {
    Timed last = peers.getOrDefault(peer, NEVER);
    long errorNanos = Math.min(tookNanos, MOST_NANOS) - last.meanNanos;
    boolean isLeast =
        last.equals(NEVER)
            || tookNanos <= last.leastNanos
            || nowNanos - last.leastAtNanos > LEAST_STANDS_NANOS;
    peers.put(
        peer,
        new Timed(
            last.meanNanos + errorNanos / 8,
            last.deviationNanos + (Math.abs(errorNanos) - last.deviationNanos) / 4,
            nowNanos,
            isLeast ? tookNanos : last.leastNanos,
            isLeast ? nowNanos : last.leastAtNanos));
  }

  long leastNanos(NodeId peer) {
    return peers.getOrDefault(peer, NEVER).leastNanos;
  }

  long meanNanos(NodeId peer) {
    return peers.getOrDefault(peer, NEVER).meanNanos;
  }

  /** A reply that takes longer than this is unusual. */
  long usualNanos(NodeId peer) {
    Timed timed = peers.getOrDefault(peer, NEVER);
    return timed.meanNanos + 4 * timed.deviationNanos;
  }

  boolean wasTimedBefore(NodeId peer, long nanos) {
    return peers.get(peer) instanceof Timed timed && timed.atNanos - nanos < 0;
  }
}
