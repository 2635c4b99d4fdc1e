package io.gridfold.consensus;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * How many election time-outs of silence a member bears. On starved machines a leader is often late
 * but alive, and each election makes the load worse. So leaders that are lost in quick succession
 * double it, and every quiet spell halves it again. Those that fail now and then, as in a rolling
 * restart, leave it alone. Owned by the consensus loop.
 */
final class ElectionTimeout {
  /** A deaf leader can cost two such waits, and writes must go on within five seconds. */
  private static final long MOST_NANOS = 2_400 * Tuning.MILLIS;

  private static final long QUIET_NANOS = 30 * Tuning.SECONDS;

  private final double mostTimeouts;
  private final long quietSpell;

  /** One loss is forgiven in so many heartbeats. */
  private final long forgivingSpell;

  private @Nullable NodeId leader;
  private double timeouts = 1;
  private long quietHeartbeats;

  /** The heartbeats until the recent losses are all forgiven. */
  private long recentLossHeartbeats;

  ElectionTimeout(long heartbeatNanos) {
    mostTimeouts =
        Math.max(1, (double) MOST_NANOS / (heartbeatNanos * RaftLoop.HEARTBEATS_PER_TIMEOUT));
    quietSpell = Math.ceilDiv(QUIET_NANOS, heartbeatNanos);
    forgivingSpell = quietSpell / 3;
  }

  double timeouts() {
    return timeouts;
  }

  /** Takes the leader that the member now follows, which may be itself. */
  void onLeader(@Nullable NodeId present) {
    if (leader != null && !leader.equals(present)) {
      if (recentLossHeartbeats > forgivingSpell) {
        timeouts = Math.min(2 * timeouts, mostTimeouts);
      }
      recentLossHeartbeats = Math.min(recentLossHeartbeats + forgivingSpell, quietSpell);
      quietHeartbeats = 0;
    }
    leader = present;
  }

  /**
   * Bears a silence that a needed voter has shown, in MicroRaft's units, and says how much of it.
   */
  long allowFor(long millis) {
    double needed = Math.min((double) millis / RaftLoop.TIMEOUT_MILLIS, mostTimeouts);
    if (needed > timeouts) {
      timeouts = needed;
      quietHeartbeats = 0;
    }
    return (long) (needed * RaftLoop.TIMEOUT_MILLIS);
  }

  /** The leader has ended, so its loss is no reason to wait longer for the next. */
  void onLeaderEnded() {
    leader = null;
  }

  void onHeartbeat() {
    recentLossHeartbeats = Math.max(0, recentLossHeartbeats - 1);
    if (++quietHeartbeats == quietSpell) {
      timeouts = Math.max(1, timeouts / 2);
      quietHeartbeats = 0;
    }
  }
}
