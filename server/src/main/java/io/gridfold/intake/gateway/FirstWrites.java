package io.gridfold.intake.gateway;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.LeaderMessage.AdminCommand.Place;
import io.gridfold.ledger.LeaderMessage.FirstPlaces;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells from a dataset's first writes how many tiles it should begin with, and where. A heavy feed
 * would swamp one tile, and each tile that it outgrows stays in the queries' windows.
 */
final class FirstWrites {
  /** How long a gateway gathers them, where a layer may have many tiles. */
  static final long GATHER_NANOS = 100 * Tuning.MILLIS;

  private static final int ROWS_A_TILE = 40;
  private static final int FEW_TILES = 12;

  /** Senders mostly stop at 1,000 rows or more, and reach that only under a heavy feed. */
  private static final int LARGE_REQUEST_ROWS = 900;

  private static final int MOST_TILES = 128;

  private FirstWrites() {}

  static boolean hasManyNodes(Context context) {
    return context.map().nodes().size() >= FirstPlaces.LEAST_NODES;
  }

  static boolean canDraw(Context context, Write first) {
    return looksHeavy(context, first)
        || (hasManyNodes(context) && first.rows().size() >= 2 * ROWS_A_TILE);
  }

  /**
   * Tiles that are sized for a heavier feed need larger requests. Small nodes get no more tiles on
   * a guess, since each that is given one must first compile its code.
   */
  private static boolean looksHeavy(Context context, Write write) {
    return !context.tuning().isSmall()
        && write.flow().isLive()
        && write.rows().size()
            >= Math.max(LARGE_REQUEST_ROWS, context.tuning().tileRowsPerSecond() / 50);
  }

  /**
   * As many as ask for the tiles that the feed may need. Too many are joined after a minute, and
   * too few may never catch up.
   */
  static List<Place> places(Context context, List<Write> writes) {
    Write first = writes.getFirst();
    long rows = writes.stream().mapToLong(write -> write.rows().size()).sum();
    int tiles =
        looksHeavy(context, first)
            ? Math.clamp(rows / (ROWS_A_TILE / 3), 1, MOST_TILES)
            : canDraw(context, first) ? Math.clamp(rows / ROWS_A_TILE, 1, FEW_TILES) : 1;
    return sample(writes, rows, tiles * FirstPlaces.FOR_A_TILE);
  }

  /** Evenly, and some rows more than once if there are too few. */
  private static List<Place> sample(List<Write> writes, long allRows, int count) {
    var places = new ArrayList<Place>();
    long before = 0;
    for (Write write : writes) {
      Rows rows = write.rows();
      for (long row; (row = places.size() * allRows / count - before) < rows.size(); ) {
        places.add(new Place(rows.lonE7()[(int) row], rows.latE7()[(int) row]));
      }
      before += rows.size();
    }
    return places;
  }
}
