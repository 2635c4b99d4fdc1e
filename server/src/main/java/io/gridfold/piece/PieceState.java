package io.gridfold.piece;

import io.gridfold.reading.PieceCells;
import io.gridfold.reading.Totals;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A piece's totals in one window, of the rows that its tile had added before a number. Extremes
 * cannot be subtracted, so a window that moves on is searched again, or else each of its panes has
 * totals of its own. Immutable.
 *
 * @param fromMillis where the window begins, though the tile may answer for less
 * @param edges the times between the panes, with both ends
 * @param firstRows how many it had when this window was first asked for
 * @param sum of the panes
 * @param log the rows that the panes and their sum lack
 */
record PieceState(
    long addedRows,
    long fromMillis,
    long[] edges,
    long firstRows,
    List<PieceCells> panes,
    PieceCells sum,
    @Nullable RowLog log) {
  private static final int LEAST_LOG_ROWS = 256;
  private static final int OVERHEAD_BYTES = 2_048;

  static PieceState of(long addedRows, long fromMillis, long[] edges, List<PieceCells> panes) {
    Totals totals = PieceCells.scratch();
    long rows = panes.stream().mapToLong(pane -> pane.addTo(totals)).sum();
    PieceCells sum = panes.size() == 1 ? panes.getFirst() : PieceCells.of(totals);
    return new PieceState(addedRows, fromMillis, edges, rows, panes, sum, null);
  }

  /** The same with the tile's rows up to a later number, where the log ends with the piece's. */
  PieceState after(long newAddedRows, @Nullable RowLog longer) {
    var next = new PieceState(newAddedRows, fromMillis, edges, firstRows, panes, sum, longer);
    // Packing costs as much as several rows for each cell, so it waits for some.
    int mostRows = LEAST_LOG_ROWS + Math.min(2, panes.size()) * sum.cells();
    if (longer == null || longer.weight() <= mostRows) {
      return next;
    }
    List<PieceCells> whole = next.wholePanes();
    PieceCells newSum = whole.size() == 1 ? whole.getFirst() : next.plusLog(sum, RowLog.ALL_PANES);
    return new PieceState(newAddedRows, fromMillis, edges, firstRows, whole, newSum, null);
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
    long bytes = OVERHEAD_BYTES + (panes.size() > 1 ? sum.size() : 0) + logBytes();
    for (PieceCells pane : panes) {
      bytes += pane.size();
    }
    return bytes;
  }
}
