package io.gridfold.ledger;

import io.gridfold.env.Loop;
import io.gridfold.env.Tuning;

/**
 * Whether the ledger has a leader, and so can commit. Fresh-cut rounds need none, so their success
 * does not show it. A leader that cannot commit steps down, so a Raft member knows, and the voters
 * tell the other nodes in every round. Owned by the main loop.
 */
public final class LeaderWatch {
  /** Longer than an election, and shorter than a write may wait. */
  private static final long TIMEOUT_NANOS = 2_500 * Tuning.MILLIS;

  private final Loop loop;
  private boolean follows;
  private long heardAtNanos;

  LeaderWatch(Loop loop) {
    this.loop = loop;
    heardAtNanos = loop.nanoTime();
  }

  /** Takes whether this node's own Raft member has a leader, which may be itself. */
  public void onGroup(boolean hasLeader) {
    if (follows) {
      onHeardOfLeader();
    }
    follows = hasLeader;
  }

  /** Whether the ledger has had a leader lately, as far as this node has heard. */
  boolean isLed() {
    return follows || loop.nanoTime() - heardAtNanos < TIMEOUT_NANOS;
  }

  /** Whether this node knows of a leader first-hand, at this moment. */
  boolean follows() {
    return follows;
  }

  void onHeardOfLeader() {
    heardAtNanos = loop.nanoTime();
  }
}
