package io.gridfold.cell;

import io.gridfold.cell.codec.Planes;
import java.util.Arrays;

/** Sorts a leaf's rows by time, or by a coordinate, and then hash. One thread uses it. */
final class LeafOrder {
  private static final long ROW_MASK = RunShape.MAX_LEAF_ROWS - 1;
  private static final int CROWDED = 24;

  private final int[] order;
  private final int[] starts;
  private final long[] keys;

  LeafOrder(int leafRows) {
    order = new int[leafRows];
    starts = new int[4 * leafRows];
    keys = new long[leafRows];
  }

  /** Sorts by the leading bits of time and hash, then puts right what those leave open. */
  int[] sort(long[] times, int[] hashes, int rows, long least, long greatest) {
    int timeBits = Planes.bits(greatest - least);
    for (int row = 0; row < rows; row++) {
      long hash = ((long) hashes[row] - Integer.MIN_VALUE) << 31;
      keys[row] = (times[row] - least) << (63 - timeBits) | hash >>> timeBits;
    }
    if (!distribute(rows)) {
      for (int row = 0; row < rows; row++) {
        keys[row] = (keys[row] & ~ROW_MASK) | row;
      }
      Arrays.sort(keys, 0, rows);
      for (int i = 0; i < rows; i++) {
        order[i] = (int) (keys[i] & ROW_MASK);
      }
    }
    for (int sorted = 1; sorted < rows; sorted++) {
      int row = order[sorted];
      int at = sorted;
      for (; at > 0 && before(times, hashes, row, order[at - 1]); at--) {
        order[at] = order[at - 1];
      }
      order[at] = row;
    }
    return order;
  }

  /** A counting sort on the top bits. Returns false if too many rows would be left tied. */
  private boolean distribute(int rows) {
    int bits = Planes.bits(rows) + 1;
    Arrays.fill(starts, 0, 1 << bits, 0);
    int most = 0;
    for (int row = 0; row < rows; row++) {
      most = Math.max(most, ++starts[(int) (keys[row] >>> (63 - bits))]);
    }
    for (int bin = 1, sum = starts[0]; bin < 1 << bits; bin++) {
      sum += starts[bin];
      starts[bin] = sum;
    }
    for (int row = 0; row < rows; row++) {
      order[--starts[(int) (keys[row] >>> (63 - bits))]] = row;
    }
    return most <= CROWDED;
  }

  private static boolean before(long[] times, int[] hashes, int row, int other) {
    return times[row] < times[other] || (times[row] == times[other] && hashes[row] < hashes[other]);
  }
}
