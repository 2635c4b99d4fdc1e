package io.gridfold.hot;

/**
 * A k-d tree over the world that is drawn in advance, from a sample of places, so that a row is
 * routed once and never moves. Its leaves are numbered from 0, so any subtree is a range of them.
 * Immutable.
 */
final class Splits {
  static final Splits NONE = new Splits(new long[0], 0);

  /** A leaf no wider or higher than this keeps its coordinates in 16 bits. */
  private static final int NARROW_E7 = 1 << Short.SIZE;

  private static final int ROUTED_AT_ONCE = 512;

  final int depth;

  /** The chance that two of the sampled places share a part of {@link Bounds#FAN_OUT} leaves. */
  final double crowding;

  /** For each inner node, from 1: twice the least coordinate of its second child, plus the axis. */
  private final long[] nodes;

  /** For each leaf, the place that its coordinates count from: 0, 0 for a wide leaf. */
  private final int[] origins;

  private final boolean[] wide;

  /** Rearranges the sample, whose places are made by {@link #place}. */
  Splits(long[] sample, int depth) {
    this.depth = depth;
    nodes = new long[1 << depth];
    origins = new int[2 << depth];
    wide = new boolean[1 << depth];
    int[] partRows = new int[Bounds.parents(leaves())];
    long[] world = {Integer.MIN_VALUE, Integer.MAX_VALUE, Integer.MIN_VALUE, Integer.MAX_VALUE};
    divide(sample, 0, sample.length, 1, world, partRows);
    crowding = crowding(partRows);
  }

  static long place(long lonE7, long latE7) {
    return lonE7 << 32 | (latE7 & 0xFFFFFFFFL);
  }

  /** The chance that two rows share a part, given how many each part has. */
  static double crowding(int[] partRows) {
    double rows = 0;
    double pairs = 0;
    for (int count : partRows) {
      rows += count;
      pairs += count * (count - 1.0);
    }
    return rows < 2 ? 1 : pairs / (rows * (rows - 1));
  }

  int leaves() {
    return 1 << depth;
  }

  boolean isWide(int leaf) {
    return wide[leaf];
  }

  int lonOrigin(int leaf) {
    return origins[2 * leaf];
  }

  int latOrigin(int leaf) {
    return origins[2 * leaf + 1];
  }

  long bytes() {
    return 17L * leaves();
  }

  /** Takes many rows down a level at a time, so that no row waits for its own last step. */
  void route(Points rows) {
    long[] lons = rows.lons;
    long[] lats = rows.lats;
    long[] at = rows.leaves;
    for (int from = 0; from < rows.size; from += ROUTED_AT_ONCE) {
      int until = Math.min(rows.size, from + ROUTED_AT_ONCE);
      for (int row = from; row < until; row++) {
        at[row] = 1;
      }
      for (int level = 0; level < depth; level++) {
        for (int row = from; row < until; row++) {
          long node = nodes[(int) at[row]];
          long coordinate = lons[row] ^ ((lons[row] ^ lats[row]) & -(node & 1));
          at[row] = 2 * at[row] + 1 + ((coordinate - (node >> 1)) >> 63);
        }
      }
      for (int row = from; row < until; row++) {
        at[row] -= leaves();
      }
    }
  }

  /** The region is the node's least and greatest longitude, and then latitude. */
  private void divide(long[] sample, int from, int until, int node, long[] region, int[] partRows) {
    if (node >= leaves()) {
      int leaf = node - leaves();
      partRows[leaf / Bounds.FAN_OUT] += until - from;
      wide[leaf] = region[1] - region[0] >= NARROW_E7 || region[3] - region[2] >= NARROW_E7;
      origins[2 * leaf] = wide[leaf] ? 0 : (int) ((region[0] + region[1] + 1) >> 1);
      origins[2 * leaf + 1] = wide[leaf] ? 0 : (int) ((region[2] + region[3] + 1) >> 1);
      return;
    }
    nodes[node] = SplitChoice.of(sample, from, until, region);
    int axis = (int) (nodes[node] & 1);
    long line = nodes[node] >> 1;
    int middle = SplitChoice.partition(sample, from, until, axis, line);
    long least = region[2 * axis];
    long most = region[2 * axis + 1];
    region[2 * axis + 1] = Math.min(most, line - 1);
    divide(sample, from, middle, 2 * node, region, partRows);
    region[2 * axis + 1] = most;
    region[2 * axis] = Math.max(least, line);
    divide(sample, middle, until, 2 * node + 1, region, partRows);
    region[2 * axis] = least;
  }
}
