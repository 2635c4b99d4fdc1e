package io.gridfold.hot;

/**
 * The sizes of a hot index. None affects an answer.
 *
 * @param binRows about how many rows a bin of time holds; the other sizes follow from it
 * @param spanMillis how far back from its newest rows it may reach
 */
public record HotShape(int binRows, long spanMillis) {
  /** A bin's times must fit in 16 bits. */
  static final int MOST_BIN_BITS = 15;

  static final int MOST_PAGE_ROWS = 256;

  /** Late rows are few, and get a layer with bins so much smaller. */
  HotShape forLateRows() {
    return new HotShape(Math.max(2, binRows / 16), spanMillis);
  }

  /** The depth at which a leaf gets about four rows of a bin. Tiny shapes get a deeper tree. */
  int depth(int rowsOfBin) {
    return Math.clamp(bits(Math.min(rowsOfBin, binRows) * 3 / 8), binRows < 64 ? 5 : 0, 14);
  }

  /** So many that a leaf gets about four pages. */
  int slabBins() {
    return Math.clamp(2L * binRows, 8, 256);
  }

  int headPageBits() {
    return Math.max(0, pageBits() - 2);
  }

  int pageBits() {
    return Math.clamp(bits(binRows / 4), 1, bits(MOST_PAGE_ROWS));
  }

  /** A feed whose unclosed rows come to more than this is in no useful order. */
  int mostHeadRows() {
    return 32 * binRows;
  }

  static int bits(int number) {
    return 31 - Integer.numberOfLeadingZeros(Math.max(1, number));
  }
}
