package io.gridfold.hot;

/** The leaves that a place holds whole or in part, in ascending order. One thread uses it. */
final class Overlap {
  private static final int BY_LON = 1;
  private static final int BY_LAT = 2;
  private static final int AXIS_BITS = 2;

  /** Pairs of a first leaf inside, and the one after the last. */
  int[] inside = {};

  /** Takes what was read only to warm the cache. */
  int seen;

  int insideEnds;
  int crossedCount;
  private int[] crossed = {};

  void begin(int leaves) {
    if (crossed.length < leaves) {
      inside = new int[leaves + 1];
      crossed = new int[leaves];
    }
    insideEnds = 0;
    crossedCount = 0;
  }

  void addInside(int from, int until) {
    if (insideEnds == 0 || inside[insideEnds - 1] != from) {
      inside[insideEnds] = from;
      insideEnds += 2;
    }
    inside[insideEnds - 1] = until;
  }

  void addCrossed(int leaf, boolean byLon, boolean byLat) {
    crossed[crossedCount++] = leaf << AXIS_BITS | (byLon ? BY_LON : 0) | (byLat ? BY_LAT : 0);
  }

  int leaf(int crossing) {
    return crossed[crossing] >> AXIS_BITS;
  }

  boolean isByLon(int crossing) {
    return (crossed[crossing] & BY_LON) != 0;
  }

  boolean isByLat(int crossing) {
    return (crossed[crossing] & BY_LAT) != 0;
  }
}
