package io.gridfold.piece;

import io.gridfold.reading.PieceCells;
import io.gridfold.reading.Totals;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A piece's totals in one window, of the rows that its tile had added before a number. Extremes
 * cannot be subtracted, so each pane of the window has its own totals, and a window that moves on
 * adds up those that stay. Immutable.
 *
 * @param fromMillis where the window begins, though the tile may answer for less
 * @param edges the times between the panes, with both ends
 * @param sum of the panes
 * @param log the rows that the panes and their sum lack
 */
record PieceState(
    long addedRows,
    long fromMillis,
    long[] edges,
    List<PieceCells> panes,
    PieceCells sum,
    @Nullable RowLog log) {
  /** Packing costs as much as several rows for each cell, so it waits for some. */
  private static final int LOG_ROWS_A_CELL = 2;

  private static final int LEAST_LOG_ROWS = 256;
  private static final int OVERHEAD_BYTES = 2_048;

  /** The same with the tile's rows up to a later number, where the log ends with the piece's. */
  PieceState after(long newAddedRows, @Nullable RowLog longer) {
    var next = new PieceState(newAddedRows, fromMillis, edges, panes, sum, longer);
    boolean due =
        longer != null && longer.weight() > LEAST_LOG_ROWS + LOG_ROWS_A_CELL * sum.cells();
    return due
        ? new PieceState(
            newAddedRows,
            fromMillis,
            edges,
            next.wholePanes(),
            next.plusLog(sum, RowLog.ALL_PANES),
            null)
        : next;
  }

  /** The panes with the log's rows. */
  List<PieceCells> wholePanes() {
    var whole = new ArrayList<PieceCells>(panes.size());
    for (int pane = 0; pane < panes.size(); pane++) {
      whole.add(plusLog(panes.get(pane), 1 << pane));
    }
    return whole;
  }

  private PieceCells plusLog(PieceCells cells, int wanted) {
    if (log == null || (log.panes() & wanted) == 0) {
      return cells;
    }
    Totals totals = PieceCells.scratch();
    cells.addTo(totals);
    log.addTo(totals, wanted);
    return PieceCells.of(totals);
  }

  void addTo(Totals totals) {
    sum.addTo(totals);
    if (log != null) {
      log.addTo(totals, RowLog.ALL_PANES);
    }
  }

  /** The pane with exactly these bounds, or -1. */
  int paneOf(long from, long until) {
    for (int pane = 0; pane < panes.size(); pane++) {
      if (edges[pane] == from && edges[pane + 1] == until) {
        return pane;
      }
    }
    return -1;
  }

  long logBytes() {
    return log == null ? 0 : (long) log.weight() * RowLog.ROW_BYTES;
  }

  long bytes() {
    long bytes = OVERHEAD_BYTES + sum.size() + logBytes();
    for (PieceCells pane : panes) {
      bytes += pane.size();
    }
    return bytes;
  }
}
