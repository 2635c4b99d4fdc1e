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
import org.agrona.collections.Object2IntHashMap;
import org.jspecify.annotations.Nullable;

/** Picks the replica to ask for a share. Owned by the main loop. */
final class ReplicaChooser {
  private static final long AVOID_NANOS = 250 * Tuning.MILLIS;

  private static final int TROUBLED = 1 << 20;

  /** How many more shares a replica may owe before one more message is the better choice. */
  private static final int MESSAGE_SHARES = 4;

  /** How many more the box's usual replica may owe before another is asked. */
  private static final int USUAL_SHARES = 4;

  private record Held(NodeId node, int tile) {}

  private final Context context;
  private final Tiles tiles;
  private final Set<Held> avoided = new HashSet<>();
  private final Object2IntHashMap<NodeId> owed = new Object2IntHashMap<>(0);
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

  /** Counts the shares that a node has been asked, and that are still open. */
  void addOwed(NodeId node, int shares) {
    int sum = owed.getValue(node) + shares;
    if (sum == 0) {
      owed.removeKey(node);
    } else {
      owed.put(node, sum);
    }
  }

  /**
   * The best replica not yet asked, or null. This node comes first, then one that the read goes to
   * anyway. Among the rest a box usually takes the same, whose cache then knows it. A replica that
   * owes this node many answers is slow or busy, and loses these advantages.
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
      int rank = asked.contains(node) ? Integer.MAX_VALUE : rank(node, tile.id(), i == 0, chosen);
      if (rank < bestRank) {
        best = node;
        bestRank = rank;
      }
    }
    return best;
  }

  /** Lower is better. Among healthy peers it is counted in shares owed. */
  private int rank(NodeId node, int tile, boolean usual, @Nullable Set<NodeId> chosen) {
    boolean self = node.equals(context.self());
    if (!self && (context.peers().isSilent(node) || !context.map().isUp(node))) {
      return 3 * TROUBLED;
    }
    if (self && !tiles.isCurrent(tile)) {
      return TROUBLED;
    }
    if (!self && !avoided.isEmpty() && avoided.contains(new Held(node, tile))) {
      return 2 * TROUBLED;
    }
    if (self && chosen != null) {
      return -1;
    }
    return Math.min(owed.getValue(node), TROUBLED / 2)
        + (chosen != null && chosen.contains(node) ? 0 : MESSAGE_SHARES + USUAL_SHARES)
        + (usual ? 0 : USUAL_SHARES);
  }
}
