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
  /** How long a gateway watches a feed begin, where its writes wait for their tiles anyway. */
  static final long WATCH_NANOS = 100 * Tuning.MILLIS;

  private static final int LEAST_ROWS_A_TILE = 40;

  /** Senders mostly stop at 1,000 rows or more, and reach that only under a heavy feed. */
  private static final int LARGE_REQUEST_ROWS = 900;

  private static final int MOST_TILES = 64;

  /** One write may be all that a gateway sees of a heavy feed. */
  private static final int TILES_UNSEEN = 12;

  private FirstWrites() {}

  /** On few nodes only a live feed in large requests is likely to need more than one tile. */
  static boolean canDraw(Context context, Write first) {
    int rows = first.rows().size();
    // Tiles that are sized for a heavier feed need larger requests.
    int large = Math.max(LARGE_REQUEST_ROWS, context.tuning().tileRowsPerSecond() / 50);
    return context.map().nodes().size() >= FirstPlaces.LEAST_NODES
        ? rows >= 2 * LEAST_ROWS_A_TILE
        : rows >= large && first.flow().isLive();
  }

  /** As many as ask for the tiles that the feed needs, if the other gateways get as much. */
  static List<Place> places(Context context, List<Write> watched) {
    long rows = watched.stream().mapToLong(write -> write.rows().size()).sum();
    int nodes = context.map().nodes().size();
    double rowsPerSecond =
        (double) (rows - watched.getFirst().rows().size())
            * Math.min(nodes, context.tuning().fanOut())
            * Tuning.SECONDS
            / WATCH_NANOS;
    long wanted =
        Math.max((long) (rowsPerSecond / context.tuning().tileRowsPerSecond()), TILES_UNSEEN);
    int most = canDraw(context, watched.getFirst()) ? MOST_TILES : 1;
    int tiles = Math.clamp(Math.min(wanted, rows / LEAST_ROWS_A_TILE), 1, most);
    return sample(watched, rows, tiles * FirstPlaces.FOR_A_TILE);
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
