package io.gridfold.query;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.hot.ReplicaRank;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Tile;
import io.gridfold.tile.Ranking;
import io.gridfold.tile.TileMessage.Share;
import io.gridfold.tile.replica.Tiles;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Knows which replicas would search a share in memory: its own node's for certain, and the others'
 * from their last replies. Owned by the main loop.
 */
final class WarmReplicas {
  /** A node that is not asked cannot say that it has become warm. */
  private static final long TRUSTED_NANOS = 5 * Tuning.SECONDS;

  private record Report(int coldRanks, long atNanos) {}

  private final Context context;
  private final Tiles tiles;
  private final Map<NodeId, Report> reports = new HashMap<>();

  WarmReplicas(Context context, Tiles tiles) {
    this.context = context;
    this.tiles = tiles;
  }

  /** Whether this node lacks bins that queries ask for. Any thread may call it. */
  boolean isShortHere() {
    return tiles.coldRanks() != 0;
  }

  void onReport(NodeId node, int coldRanks) {
    if (coldRanks == 0) {
      reports.remove(node);
    } else {
      reports.put(node, new Report(coldRanks, context.nowNanos()));
    }
  }

  /**
   * Those of some replicas that are warm. If none is, it gives the one of the highest rank, so that
   * each node's page cache need hold only its part of the tiles.
   */
  List<NodeId> among(List<NodeId> replicas, Share share) {
    if (!(context.map().tile(share.tile()) instanceof Tile tile)) {
      return replicas;
    }
    boolean coldHere = tiles.isPastItsIndex(share.tile(), share.clip());
    if (!coldHere && reports.isEmpty()) {
      return replicas;
    }
    // Times that this replica would not even load are too old for the others as well.
    List<NodeId> warm =
        coldHere && !isAmong(tiles.coldRanks(), context.self(), tile)
            ? List.of()
            : replicas.stream()
                .filter(node -> !(node.equals(context.self()) ? coldHere : isCold(node, tile)))
                .toList();
    return warm.isEmpty()
        ? replicas.stream().max(Comparator.comparing(node -> rank(node, tile))).stream().toList()
        : warm;
  }

  private boolean isCold(NodeId node, Tile tile) {
    return reports.get(node) instanceof Report report
        && context.nowNanos() - report.atNanos < TRUSTED_NANOS
        && isAmong(report.coldRanks, node, tile);
  }

  /** A lower rank has given way before, though it says nothing if nobody has asked it. */
  private boolean isAmong(int ranks, NodeId node, Tile tile) {
    return ranks >= rank(node, tile).bit();
  }

  private ReplicaRank rank(NodeId node, Tile tile) {
    return Ranking.of(tile, node, context.map());
  }
}
