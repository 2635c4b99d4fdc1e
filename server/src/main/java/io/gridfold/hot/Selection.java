package io.gridfold.hot;

/**
 * Rows of one column that are being added to one tally, as masks. They are added many at a time,
 * since reducing a vector to a number costs as much as adding several. One thread uses it.
 */
final class Selection {
  /** So few rows that the halves of their numbers add up within a lane. */
  private static final int CAPACITY = 256;

  final int[] positions = new int[CAPACITY];
  final long[] masks = new long[CAPACITY];
  int size;

  void add(Column values, int position, long mask, Tally tally) {
    positions[size] = position;
    masks[size] = mask;
    tally.count += Long.bitCount(mask);
    size += (int) ((mask | -mask) >>> 63);
    if (size == CAPACITY) {
      flush(values, tally);
    }
  }

  /** Call it before another column or tally is used. */
  void flush(Column values, Tally tally) {
    if (size > 0) {
      values.addUp(this, tally);
      size = 0;
    }
  }
}
