package io.gridfold.hot;

/**
 * The sizes of a hot index. None affects an answer.
 *
 * @param binRows about how many rows a bin of time holds; the other sizes follow from it
 * @param savedBoxes for how many boxes a slab may remember totals
 * @param spanMillis how far back from its newest rows it reaches
 */
public record HotShape(int binRows, int savedBoxes, long spanMillis) {
  public static final int MOST_BIN_ROWS = 1 << 17;

  static final int MOST_SLAB_BINS = 128;
  static final int MOST_DEPTH = 14;
  static final int MOST_HEAD_DEPTH = 11;

  /** A part of a head holds one to two times this. */
  static final int PART_ROWS = 64;

  /** Bins of fewer rows are for tests, and get more cells and fewer bins than they would need. */
  private static final int TINY_ROWS = 64;

  public static HotShape of(int binRows, long spanMillis) {
    return new HotShape(binRows, Demand.WAYS * Math.max(1, binRows / 1_024), spanMillis);
  }

  /** Late rows get smaller bins, so that several lanes' heads fit in the heap. */
  HotShape forLateRows() {
    return new HotShape(Math.max(2, binRows / 4), savedBoxes, spanMillis);
  }

  /** More rows than this, too late for every lane, begin a new one. */
  int mostStrayRows() {
    return Math.max(TINY_ROWS / 8, binRows / 16);
  }

  /**
   * The rows for a bin of so many bits of milliseconds. Each bin that closes copies the head, which
   * holds several of a very fast feed's bins. So those are twice as full.
   */
  int binRows(int binBits) {
    return binRows >= MOST_BIN_ROWS / 4 && binBits < 9 ? 2 * binRows : binRows;
  }

  /** The depth at which a leaf gets about eight rows of a bin. */
  int depth(int rowsOfBin) {
    int least = binRows < TINY_ROWS ? Slab.CELL_BITS + 1 : Slab.CELL_BITS;
    return Math.clamp(bits(Math.min(rowsOfBin, binRows) * 3 / 16), least, MOST_DEPTH);
  }

  static int headDepth(int rows) {
    return Math.min(bits(rows / PART_ROWS), MOST_HEAD_DEPTH);
  }

  int slabBins() {
    return binRows < TINY_ROWS ? 20 : MOST_SLAB_BINS;
  }

  /** A tile with fewer rows in its tails is searched quickly enough without an index. */
  int leastRows() {
    return Math.min(binRows, 8_192);
  }

  /**
   * Rows that close more bins than this at once are sparse history. A bin costs as much as a
   * thousand rows however few it has, so they are left to the segments.
   */
  int mostBinsFor(int rows) {
    return 32 + rows / Math.clamp(binRows / 2, 1, 512);
  }

  /** The most rows that an index holds on the heap at once. */
  int mostHeadRows() {
    return Math.min(64 * Math.max(binRows, TINY_ROWS / 4), 16 * MOST_BIN_ROWS);
  }

  private static int bits(int number) {
    return 31 - Integer.numberOfLeadingZeros(Math.max(1, number));
  }
}
