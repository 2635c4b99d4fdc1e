package io.gridfold.hot;

/**
 * Unpacks the sensors of some consecutive rows of a leaf, as places in a list of codes that the
 * leaves of a cell share. A sensor stays in a leaf for several reports, and sensors report in much
 * the same order each time. So a row mostly names an earlier row with its sensor, by how far that
 * is from the row after the one that was last named.
 *
 * <p>Bits run from the lowest of each byte. A block begins with the number of its list in 16 bits,
 * the width of a place in 5, and an order k in 4. Each row is then one of:
 *
 * <ul>
 *   <li>1, and that distance: zigzagged, in exponential Golomb code of order k;
 *   <li>0, 1: the place after the last one that was given this way. The first such place follows
 *       the order;
 *   <li>0, 0, and a place.
 * </ul>
 *
 * <p>It unpacks only as far as it is asked to, and can go on from there. One thread uses it.
 */
final class SensorBlock {
  static final int ROWS = 2_048;
  static final int LIST_BITS = 16;
  static final int WIDTH_BITS = 5;
  static final int ORDER_BITS = 4;
  static final int HEAD_BITS = LIST_BITS + WIDTH_BITS + ORDER_BITS;

  /** Those of the rows that have been unpacked. */
  final int[] places = new int[ROWS];

  int list;

  private int width;
  private int order;
  private int rows;
  private int bit;
  private int nextPlace;
  private int lastNamed;

  /** The address is that of any copy of the block that has been begun. */
  void read(long address, int untilRow) {
    int at = bit;
    int fresh = nextPlace;
    int named = lastNamed;
    // Each row is read in all three ways, and masks choose, since branches would be mispredicted.
    for (int row = rows; row < untilRow; row++) {
      long next = Memory.getLong(address + (at >> 3)) >>> (at & 7);
      int names = -((int) next & 1);
      int gives = (((int) next & 3) - 1) >> 31;
      int zeros = Long.numberOfTrailingZeros(next >>> 1);
      int top = 1 << (zeros + order);
      int distance = ((((int) (next >>> (zeros + 2)) & (top - 1)) | top) - (1 << order)) & names;
      named += ((distance >>> 1) ^ -(distance & 1)) - names;
      places[row] = (fresh & ~gives) | ((int) (next >>> 2) & ~(-1 << width) & gives);
      places[row] = places[(named & names) | (row & ~names)];
      fresh += 1 + (names | gives);
      at += 2 + ((2 * zeros + order) & names) + (width & gives);
    }
    rows = Math.max(rows, untilRow);
    bit = at;
    nextPlace = fresh;
    lastNamed = named;
  }

  void begin(long address) {
    long head = Memory.getLong(address);
    list = (int) head & ~(-1 << LIST_BITS);
    width = (int) (head >> LIST_BITS) & ~(-1 << WIDTH_BITS);
    order = (int) (head >> (LIST_BITS + WIDTH_BITS)) & ~(-1 << ORDER_BITS);
    nextPlace = (int) (head >> HEAD_BITS) & ~(-1 << width);
    bit = HEAD_BITS + width;
    rows = 0;
    lastNamed = -1;
  }
}
