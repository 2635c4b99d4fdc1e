package io.gridfold.query;

import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Tile;
import io.gridfold.tile.TileMessage.Share;
import io.gridfold.tile.Tiles;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Picks the replica to ask for a share. Owned by the main loop. */
final class ReplicaChooser {
  private static final long AVOID_NANOS = 250 * Tuning.MILLIS;

  /** How much likelier a node is to be asked if that takes no message of its own. */
  private static final double SHARED_MESSAGE = 4;

  private record Held(NodeId node, int tile) {}

  /** From the best to the worst. */
  private enum Standing {
    HERE,
    WELL,
    HERE_BUT_BEHIND,
    AVOIDED,
    SILENT
  }

  final Slowness slowness = new Slowness();
  private final Context context;
  private final Tiles tiles;
  private final Set<Held> avoided = new HashSet<>();
  private final Pacer forgetter;

  ReplicaChooser(Context context, Tiles tiles) {
    this.context = context;
    this.tiles = tiles;
    forgetter = new Pacer(context.loop(), () -> AVOID_NANOS, this::forget);
  }

  /** Notes a replica that was behind or lacked its tile. */
  void avoid(NodeId node, int tile) {
    avoided.add(new Held(node, tile));
    forgetter.later();
  }

  /**
   * The best replica not yet asked, or null. This node comes first, unless it is far slower than
   * another. The others draw lots by their {@link Slowness}, so a box mostly takes the same one,
   * whose cache then knows it.
   *
   * @param chosen the nodes that the read goes to anyway, or null to favour no node
   */
  @Nullable NodeId choose(Share share, List<NodeId> asked, @Nullable Set<NodeId> chosen) {
    Tile tile = context.map().tile(share.tile());
    if (tile == null) {
      return null;
    }
    forgetter.later();
    NodeId best = null;
    Standing bestStanding = Standing.SILENT;
    double bestTicket = Double.MAX_VALUE;
    boolean here = false;
    int key = share.clip().lonFromE7() + share.tile();
    for (NodeId node : tile.replicas()) {
      if (asked.contains(node)) {
        continue;
      }
      Standing standing = standing(node, tile.id(), chosen != null);
      if (standing == Standing.HERE) {
        here = true;
        continue;
      }
      double ticket =
          slowness.ticket(node, key)
              / (chosen != null && chosen.contains(node) ? SHARED_MESSAGE : 1);
      if (standing == bestStanding ? ticket < bestTicket : standing.compareTo(bestStanding) < 0) {
        best = node;
        bestStanding = standing;
        bestTicket = ticket;
      }
    }
    boolean relieved =
        best != null
            && bestStanding == Standing.WELL
            && slowness.relieves(best, context.self(), key);
    return here && !relieved ? context.self() : best;
  }

  private Standing standing(NodeId node, int tile, boolean favourSelf) {
    if (node.equals(context.self())) {
      return !tiles.isCurrent(tile)
          ? Standing.HERE_BUT_BEHIND
          : favourSelf ? Standing.HERE : Standing.WELL;
    }
    if (context.peers().isOutOfReach(node) || !context.map().isUp(node)) {
      return Standing.SILENT;
    }
    return !avoided.isEmpty() && avoided.contains(new Held(node, tile))
        ? Standing.AVOIDED
        : Standing.WELL;
  }

  private void forget() {
    avoided.clear();
    if (slowness.fade()) {
      forgetter.later();
    }
  }
}
