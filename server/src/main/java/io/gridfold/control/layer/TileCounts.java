package io.gridfold.control.layer;

import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import java.util.List;

/** How many tiles a layer should have. Owned by the main loop. */
record TileCounts(Context context, LastHeartbeats heartbeats) {
  static final int FEW_TILES = 12;

  int wanted(double rowsPerSecond) {
    return (int) Math.max(1, Math.ceil(rowsPerSecond / context.tuning().tileRowsPerSecond()));
  }

  /**
   * The sample counts a row each time that it is sent, so a backlog that is retried looks like a
   * huge feed. More than a few tiles help only if those that there are really store that much. A
   * lone tile is excused, unless nodes are small and each holder more is a cold process more.
   */
  int earned(List<Tile> tiles) {
    double stored =
        tiles.stream().mapToDouble(tile -> heartbeats.activity(tile).rowsPerSecond()).sum();
    return tiles.size() == 1 && !context.tuning().isSmall()
        ? Integer.MAX_VALUE
        : Math.max(Math.max(FEW_TILES, tiles.size()), wanted(2 * stored));
  }

  /**
   * Most boxes in a crowd meet half of its pieces, and in a large cluster each piece then costs a
   * message. So they are half as heavy as a tile may be, and readers spread their searches.
   */
  double leastPieceRowsPerSecond() {
    return context.map().isLarge() && !context.tuning().isSmall()
        ? LayerJudge.HEAVY / 2 * context.tuning().tileRowsPerSecond()
        : 0;
  }

  /** Enough replicas to keep every core writing. More would add messages and no speed. */
  int most() {
    int cores =
        context.map().nodes().stream()
            .filter(NodeInfo::isUp)
            .mapToInt(node -> Math.min(node.cores(), 8))
            .sum();
    return Math.max(Math.clamp(cores, 4, FEW_TILES), cores / 2);
  }
}
