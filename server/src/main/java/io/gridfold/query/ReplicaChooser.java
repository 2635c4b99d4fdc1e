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
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/** Picks the replica to ask for a share. Owned by the main loop. */
final class ReplicaChooser {
  private static final long AVOID_NANOS = 250 * Tuning.MILLIS;

  private record Held(NodeId node, int tile) {}

  private final Context context;
  private final Tiles tiles;
  private final Set<Held> avoided = new HashSet<>();
  private final Pacer forgetter;

  ReplicaChooser(Context context, Tiles tiles) {
    this.context = context;
    this.tiles = tiles;
    forgetter = new Pacer(context.loop(), () -> AVOID_NANOS, avoided::clear);
  }

  /** Notes a replica that was behind or lacked its tile. */
  void avoid(NodeId node, int tile) {
    avoided.add(new Held(node, tile));
    forgetter.later();
  }

  /**
   * The best replica not yet asked, or null. This node comes first, then one that the read goes to
   * anyway. Among the rest a box always takes the same, whose cache then knows it.
   *
   * @param chosen the nodes that the read goes to anyway, or null to favour no node
   */
  @Nullable NodeId choose(Share share, List<NodeId> asked, @Nullable Set<NodeId> chosen) {
    Tile tile = context.map().tile(share.tile());
    if (tile == null) {
      return null;
    }
    List<NodeId> replicas = tile.replicas();
    int first = Hashing.hash(share.clip().lonFromE7() + share.tile()) >>> 1;
    NodeId best = null;
    int bestRank = Integer.MAX_VALUE;
    for (int i = 0; i < replicas.size(); i++) {
      NodeId node = replicas.get((first % replicas.size() + i) % replicas.size());
      int rank = asked.contains(node) ? Integer.MAX_VALUE : rank(node, tile.id(), chosen);
      if (rank < bestRank) {
        best = node;
        bestRank = rank;
      }
    }
    return best;
  }

  private int rank(NodeId node, int tile, @Nullable Set<NodeId> chosen) {
    if (node.equals(context.self())) {
      return !tiles.isCurrent(tile) ? 3 : chosen == null ? 2 : 0;
    }
    if (context.peers().isSilent(node) || !context.map().isUp(node)) {
      return 5;
    }
    if (!avoided.isEmpty() && avoided.contains(new Held(node, tile))) {
      return 4;
    }
    return chosen != null && chosen.contains(node) ? 1 : 2;
  }
}
