package io.gridfold.piece;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Piece;
import io.gridfold.walk.RowFilter;

/**
 * What the requests that share a piece have in common.
 *
 * @param place the tile's part of the piece. A window that slides has its length here, and any
 *     other its bounds
 */
record PieceKey(Piece.Asked asked, Box place, RowFilter filter) {
  static PieceKey of(Piece.Asked asked, Box box, Buckets buckets) {
    long[] times = buckets.timeEdgesMillis();
    long origin = asked.panes() > 1 ? times[0] : 0;
    return new PieceKey(
        asked, box.during(times[0] - origin, times[1] - origin), RowFilter.of(buckets.selection()));
  }

  Piece piece() {
    return asked.piece();
  }

  long paneMillis() {
    return (place.untilMillis() - place.fromMillis()) / asked.panes();
  }

  /** Where a window's panes begin and the last ends, within the part of it that a tile answers. */
  long[] edges(long fromMillis, Box box, boolean inPanes) {
    if (!inPanes) {
      return new long[] {box.fromMillis(), box.untilMillis()};
    }
    long[] edges = new long[asked.panes() + 1];
    for (int i = 0; i < edges.length; i++) {
      edges[i] = Math.clamp(fromMillis + i * paneMillis(), box.fromMillis(), box.untilMillis());
    }
    return edges;
  }
}
