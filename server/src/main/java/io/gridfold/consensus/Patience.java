package io.gridfold.consensus;

import io.gridfold.env.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * How many election time-outs of silence a member bears. On starved machines a leader is often late
 * but alive, and each election makes the load worse. So every leader that is lost doubles the
 * patience, and every quiet spell halves it again. Owned by the consensus loop.
 */
final class Patience {
  private static final int MAX_TIMEOUTS = 10;

  /** Half a minute at the usual time-out. */
  private static final int QUIET_HEARTBEATS = 100 * RaftLoop.HEARTBEATS_PER_TIMEOUT;

  private @Nullable NodeId leader;
  private int timeouts = 1;
  private int quietHeartbeats;

  int timeouts() {
    return timeouts;
  }

  /** Takes the leader that the member now follows, which may be itself. */
  void onLeader(@Nullable NodeId present) {
    if (leader != null && !leader.equals(present)) {
      timeouts = Math.min(2 * timeouts, MAX_TIMEOUTS);
      quietHeartbeats = 0;
    }
    leader = present;
  }

  void onHeartbeat() {
    if (++quietHeartbeats == QUIET_HEARTBEATS) {
      timeouts = Math.ceilDiv(timeouts, 2);
      quietHeartbeats = 0;
    }
  }
}
