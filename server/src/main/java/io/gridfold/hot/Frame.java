package io.gridfold.hot;

/**
 * Divides one axis of a cell into 256 strips, so that a byte says roughly where a row lies. The
 * first and last strips have no outer edge. A frame is a long: its origin, and its strips to 2^32
 * units.
 */
final class Frame {
  static final int STRIP_BITS = 8;
  static final int STRIPS = 1 << STRIP_BITS;

  /** So narrow that no product overflows. */
  private static final int LEAST_WIDTH_E7 = 1 << 10;

  private Frame() {}

  static long between(long least, long most) {
    return least << 32 | (((long) STRIPS << 32) / Math.max(LEAST_WIDTH_E7, most - least + 1));
  }

  /** It never falls as the coordinate rises. */
  static int strip(long frame, int coordinate) {
    long strip = ((coordinate - (frame >> 32)) * (int) frame) >> 32;
    return Math.min(STRIPS - 1, Math.max(0, (int) strip));
  }
}
