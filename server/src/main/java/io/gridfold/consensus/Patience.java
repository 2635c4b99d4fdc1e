package io.gridfold.consensus;

import io.gridfold.env.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * How many election time-outs of silence a member bears. On starved machines a leader is often late
 * but alive, and each election makes the load worse. So leaders that are lost in quick succession
 * double the patience, and every quiet spell halves it again. Those that fail now and then, as in a
 * rolling restart, leave it alone. Owned by the consensus loop.
 */
final class Patience {
  private static final int MAX_TIMEOUTS = 8;

  /** Half a minute at the usual time-out. */
  private static final int QUIET_HEARTBEATS = 100 * RaftLoop.HEARTBEATS_PER_TIMEOUT;

  /** One loss is forgiven in each such spell: ten seconds at the usual time-out. */
  private static final int FORGIVING_HEARTBEATS = QUIET_HEARTBEATS / 3;

  private @Nullable NodeId leader;
  private int timeouts = 1;
  private int quietHeartbeats;

  /** The heartbeats until the recent losses are all forgiven. */
  private int grudge;

  int timeouts() {
    return timeouts;
  }

  /** Takes the leader that the member now follows, which may be itself. */
  void onLeader(@Nullable NodeId present) {
    if (leader != null && !leader.equals(present)) {
      if (grudge > FORGIVING_HEARTBEATS) {
        timeouts = Math.min(2 * timeouts, MAX_TIMEOUTS);
      }
      grudge = Math.min(grudge + FORGIVING_HEARTBEATS, QUIET_HEARTBEATS);
      quietHeartbeats = 0;
    }
    leader = present;
  }

  void onHeartbeat() {
    grudge = Math.max(0, grudge - 1);
    if (++quietHeartbeats == QUIET_HEARTBEATS) {
      timeouts = Math.ceilDiv(timeouts, 2);
      quietHeartbeats = 0;
    }
  }
}
