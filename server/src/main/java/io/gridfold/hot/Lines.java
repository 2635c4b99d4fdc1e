package io.gridfold.hot;

/**
 * The cache lines that a search is about to read. Java has no prefetch instruction, but loads in a
 * loop with no other branch overlap just as well, and then cost a twentieth of a miss each. One
 * thread uses it.
 */
final class Lines {
  /** The most runs between two fetches: few enough that their lines stay in the second cache. */
  static final int RUNS = 96;

  private static final int MOST_COLUMNS = 7;

  /** A run is a page at most, and its ends may lie within lines. */
  private static final int MOST_LINES = 2 * RUNS * (HotShape.MOST_PAGE_ROWS / Long.BYTES + 2);

  /** Takes what was read only to warm the cache, so that the compiler keeps the reads. */
  long seen;

  private final int[][] positions = new int[MOST_COLUMNS][MOST_LINES];
  private final int[] sizes = new int[MOST_COLUMNS];

  /** Names the lines that a scan of some rows in one block will read. */
  void want(Column column, int position, int rows) {
    int[] list = positions[column.number];
    int size = sizes[column.number];
    int last = Math.min(position + column.reach(rows) - 1, position | column.inBlock);
    for (int at = position; at < last; at += column.lineRows) {
      list[size++] = at;
    }
    list[size++] = last;
    sizes[column.number] = size;
  }

  /** The columns are listed by their numbers. */
  void fetch(Column[] columns) {
    for (Column column : columns) {
      if (sizes[column.number] > 0) {
        seen += column.touch(positions[column.number], sizes[column.number]);
        sizes[column.number] = 0;
      }
    }
  }
}
