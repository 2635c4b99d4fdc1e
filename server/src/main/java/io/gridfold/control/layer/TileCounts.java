package io.gridfold.control.layer;

import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Placement;
import io.gridfold.control.placement.Spares;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import java.util.List;

/** How many tiles a load should have, and how much one tile may take. It lives for one plan. */
public final class TileCounts {
  /** A tile on a large node may take this many times the rows that a new one is sized for. */
  public static final double HEAVY = 8;

  /** A small cluster may have a tile for each core, up to so many. */
  static final int FEW_TILES = 12;

  private final Context context;
  private final Placement placement;
  private final List<NodeInfo> working;

  TileCounts(Context context, Placement placement) {
    this.context = context;
    this.placement = placement;
    working =
        context.map().nodes().stream()
            .filter(node -> node.isUp() && !placement.isSpared(node.id(), Placement.Measure.HEAT))
            .toList();
  }

  /**
   * Searches can double the count, while each tile can still have nodes of its own. Beyond that,
   * readers spread them.
   */
  int wanted(double rowsPerSecond, double searchingCores) {
    double forRows = rowsPerSecond / context.tuning().tileRowsPerSecond();
    double forSearches =
        Math.min(
            searchingCores / LayerPlacer.NEW_TILE.searching(),
            Math.min(2 * forRows, Math.floor((double) working.size() / Placement.COPIES)));
    return Math.clamp((long) Math.ceil(Math.max(forRows, forSearches)), 1, most());
  }

  /** Enough replicas to keep every core writing. More would add messages and no speed. */
  int most() {
    int cores = working.stream().mapToInt(node -> Math.min(node.cores(), 8)).sum();
    return Math.max(Math.clamp(cores, 4, FEW_TILES), cores / 2);
  }

  /** The rows a second that a small cluster's tiles are sized for. */
  double fewTilesRows() {
    return (double) FEW_TILES * context.tuning().tileRowsPerSecond();
  }

  /** The open tiles of all divided datasets that are new or written. */
  int inUse(Draft draft) {
    return draft.addedTiles()
        + (int)
            draft.map.tiles().unsettled().stream()
                .filter(
                    tile -> tile.box().untilMillis() == Box.FOREVER && !tile.box().equals(Box.ALL))
                .filter(tile ->
                    tile.bornAt() > draft.trim || placement.activity(tile).rowsPerSecond() >= 1)
                .count();
  }

  /** Whether so many rows and the tile's searches are together too much for one of its nodes. */
  boolean outgrowsItsNodes(Tile tile, double rowsPerSecond) {
    double searching = placement.heatOf(tile).searching() / tile.replicas().size();
    return tile.replicas().stream()
        .anyMatch(node ->
            rowsPerSecond / mostRowsPerSecond(node) + searching / placement.tileCores(node) > 1);
  }

  /** How many tiles a heavy one should become. */
  int pieces(Feed feed, Tile tile, boolean crowded) {
    double rowsPerSecond = feed.weight(tile.shape());
    int shares = (int) Math.max(2, Math.round(rowsPerSecond / feed.share()));
    if (!context.map().isLarge()) {
      return shares;
    }
    if (feed.points().size() == 1) {
      // Even what is offered says little, since the gateways refuse the rest.
      return Math.max(shares, Math.min(most(), FEW_TILES));
    }
    // Most boxes in a crowd meet half of its pieces, and each of those costs a message. So they are
    // half as heavy as a tile may be, and readers spread their searches.
    double room = tile.replicas().stream().mapToDouble(this::mostRowsPerSecond).min().orElseThrow();
    return crowded ? Math.clamp(Math.round(2 * rowsPerSecond / room), 2, shares) : shares;
  }

  /** What one thread writes with time to spare, and whose recent rows fit the node's memory. */
  private double mostRowsPerSecond(NodeId node) {
    return Math.min(
        HEAVY * context.tuning().tileRowsPerSecond(),
        Spares.rowsPerSecondInMemory(placement.info(node)) / context.tuning().rowWeight());
  }
}
