package io.gridfold.hot;

/**
 * What a bin keeps of a row besides its number, in 32 bits. From the top: the low 10 bits of its
 * time, its strip of longitude and of latitude in its cell's {@link Frame}s, and its leaf in the
 * cell. Words of one step compare as their times do.
 */
final class Word {
  static final int LAT_SHIFT = Slab.CELL_BITS;
  static final int LON_SHIFT = LAT_SHIFT + Frame.STRIP_BITS;
  static final int TIME_SHIFT = LON_SHIFT + Frame.STRIP_BITS;
  static final int TIME_BITS = Integer.SIZE - TIME_SHIFT;

  private Word() {}

  static int of(int millis, int lonStrip, int latStrip, int leaf) {
    return first(millis) | lonStrip << LON_SHIFT | latStrip << LAT_SHIFT | leaf(leaf);
  }

  /** The least word of a time. */
  static int first(int millis) {
    return (millis << TIME_SHIFT) + Integer.MIN_VALUE;
  }

  static int leaf(int word) {
    return word & (Slab.CELL_LEAVES - 1);
  }

  static int at(long words, int row) {
    return Memory.getInt(words + (long) Integer.BYTES * row);
  }
}
