package io.gridfold.node;

import io.gridfold.control.Heart;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;

/**
 * Decides when a started node begins to take writes and queries: once it has had a fresh cut, and
 * either it has caught up or some voter is ready. After a power loss no replica can serve a request
 * until it has caught up, so trying would only take the cores which that needs. See
 * journal/a-gateway-first.md. Owned by the main loop.
 */
final class GatewayOpening {
  private static final long LOOK_NANOS = 20 * Tuning.MILLIS;

  /** Nodes that each copy some tile for hours may still have a sound replica of every one. */
  private static final long LONGEST_NANOS = 40 * Tuning.SECONDS;

  private final Context context;
  private final Heart heart;
  private volatile boolean open;

  GatewayOpening(Context context, Heart heart) {
    this.context = context;
    this.heart = heart;
  }

  /** Call it once the node has joined. */
  void start() {
    long endNanos = context.nowNanos() + LONGEST_NANOS;
    look(endNanos);
  }

  /** Any thread may ask. */
  boolean isOpen() {
    return open && context.freshness().confirmedCut() > 0;
  }

  private void look(long endNanos) {
    open = heart.hasCaughtUp() || context.nowNanos() - endNanos > 0 || someVoterIsReady();
    if (!open) {
      context.loop().schedule(LOOK_NANOS, () -> look(endNanos));
    }
  }

  private boolean someVoterIsReady() {
    for (NodeId voter : context.map().header().voters().current()) {
      if (context.peers().hasSaidReady(voter)) {
        return true;
      }
    }
    return false;
  }
}
