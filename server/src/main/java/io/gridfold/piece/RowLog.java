package io.gridfold.piece;

import io.gridfold.reading.Piece;
import io.gridfold.reading.Totals;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a piece that are not yet in its packed totals, as a list of batches. Immutable.
 *
 * @param places each row's pane times the cells of a piece, plus its cell
 * @param weight what this batch and the earlier ones cost, in rows
 * @param panes a bit for each pane that they have rows in
 */
record RowLog(char[] places, long[] valuesE6, @Nullable RowLog earlier, int weight, int panes) {
  static final int MOST_PANES = (Character.MAX_VALUE + 1) / Piece.CELLS;
  static final int ROW_BYTES = Character.BYTES + Long.BYTES;
  static final int ALL_PANES = -1;

  private static final int BATCH_WEIGHT = 12;

  static RowLog of(char[] places, long[] valuesE6, @Nullable RowLog earlier) {
    int panes = earlier == null ? 0 : earlier.panes;
    for (char place : places) {
      panes |= 1 << (place / Piece.CELLS);
    }
    int weight = BATCH_WEIGHT + places.length + (earlier == null ? 0 : earlier.weight);
    return new RowLog(places, valuesE6, earlier, weight, panes);
  }

  /** Adds the rows of the panes whose bits are set. */
  void addTo(Totals totals, int wanted) {
    for (RowLog batch = this; batch != null; batch = batch.earlier) {
      for (int row = 0; row < batch.places.length; row++) {
        int place = batch.places[row];
        if (((wanted >> (place / Piece.CELLS)) & 1) != 0) {
          totals.add(place % Piece.CELLS, batch.valuesE6[row]);
        }
      }
    }
  }
}
