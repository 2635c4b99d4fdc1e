package io.gridfold.hot;

import io.gridfold.cell.Axis;
import io.gridfold.region.Extent;
import java.util.Arrays;

/**
 * Adds a head's part to the few squares of a grid that it meets. As in {@link SquareScans}, each
 * line labels the rows beyond it. One thread uses it at a time.
 */
final class PartSquares {
  private static final int MOST_ROWS = 1_024;
  private static final int MOST_SQUARES = 128;

  private final int[] labels = new int[MOST_ROWS];
  private final int[] coordinates = new int[MOST_ROWS];
  private final Tally tally = new Tally();

  PartSquares() {
    tally.makeRoom(MOST_SQUARES);
  }

  /**
   * Adds rows that all count, and lie within some bounds and one span. Returns false if it has not,
   * since they meet too many squares or stick out of the grid.
   */
  boolean add(Columns rows, int start, int end, Extent bounds, int span, HotQuestion question) {
    int firstColumn = question.lons.guess(bounds.west());
    int firstRow = question.lats.guess(bounds.south());
    int width = question.lons.guess(bounds.east()) - firstColumn + 1;
    int height = question.lats.guess(bounds.north()) - firstRow + 1;
    if ((long) width * height > Math.min(MOST_SQUARES, (end - start) / 2)
        || !question.place.contains(bounds)
        || (long) bounds.east() - bounds.west() > Integer.MAX_VALUE) {
      return false;
    }
    for (int label = 0; label < width * height; label++) {
      tally.clear(label);
    }
    for (int from = start; from < end; from += MOST_ROWS) {
      int count = Math.min(end - from, MOST_ROWS);
      Arrays.fill(labels, 0, count, 0);
      System.arraycopy(rows.lons, from, coordinates, 0, count);
      cross(question.lons, firstColumn, width, count, 1);
      System.arraycopy(rows.lats, from, coordinates, 0, count);
      cross(question.lats, firstRow, height, count, width);
      for (int row = 0; row < count; row++) {
        tally.addRow(labels[row], rows.values[from + row]);
      }
    }
    int corner = span * question.squares() + firstRow * question.lons.intervals() + firstColumn;
    for (int row = 0, label = 0; row < height; row++) {
      for (int column = 0; column < width; column++, label++) {
        int square = corner + row * question.lons.intervals() + column;
        tally.addTo(question.totals, square, ValueCode.PLAIN, label);
      }
    }
    return true;
  }

  /** The compiler turns the inner loop into vectors. */
  private void cross(Axis axis, int first, int intervals, int count, int stride) {
    for (int line = first + 1; line < first + intervals; line++) {
      int before = (int) axis.edge(line) - 1;
      for (int row = 0; row < count; row++) {
        labels[row] += stride & ((before - coordinates[row]) >> 31);
      }
    }
  }
}
