package io.gridfold.node;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.peer.Peers;
import io.gridfold.tile.replica.Holdings;
import io.gridfold.tile.replica.Tiles;
import java.util.stream.Stream;

/**
 * Decides when a started node begins to take writes and queries: once it has had a fresh cut, and
 * either its tiles have caught up or some voter is ready. After a power loss no replica can serve a
 * request until it has caught up, so trying would only take the cores which that needs. See
 * journal/a-gateway-first.md. Owned by the main loop.
 */
final class GatewayOpening {
  private static final long LOOK_NANOS = 50 * Tuning.MILLIS;

  /** Nodes that each copy some tile for hours may still have a sound replica of every one. */
  private static final long LONGEST_NANOS = 40 * Tuning.SECONDS;

  private final Context context;
  private final Tiles tiles;
  private volatile boolean open;
  private boolean needed;

  GatewayOpening(Context context, Tiles tiles) {
    this.context = context;
    this.tiles = tiles;
  }

  /** Call it once the node has joined. */
  void start() {
    look(context.nowNanos() + LONGEST_NANOS);
  }

  /** Any thread may ask. */
  boolean isOpen() {
    return open && context.freshness().confirmedCut() > 0;
  }

  /**
   * Whether proxies should send it requests though it is cold, since no voter was ready to take
   * them. That lasts, or the first node to be warm would get them all.
   */
  boolean isNeeded() {
    needed = needed || otherVoters().allMatch(this::isSurelyUnready);
    return needed;
  }

  private boolean isSurelyUnready(NodeId voter) {
    Peers peers = context.peers();
    return peers.isSilent(voter) || (!peers.hasSaidReady(voter) && peers.isStarting(voter));
  }

  private void look(long endNanos) {
    open =
        Holdings.of(context, tiles).caughtUp()
            || otherVoters().anyMatch(context.peers()::hasSaidReady)
            || context.nowNanos() - endNanos > 0;
    if (!open) {
      context.loop().schedule(LOOK_NANOS, () -> look(endNanos));
    }
  }

  private Stream<NodeId> otherVoters() {
    return context.map().header().voters().current().stream()
        .filter(voter -> !voter.equals(context.self()));
  }
}
