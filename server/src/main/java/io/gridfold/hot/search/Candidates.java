package io.gridfold.hot.search;

import io.gridfold.hot.slab.Tally;
import io.gridfold.hot.slab.ValueCode;
import java.util.Arrays;

/**
 * Places where an extreme may lie, each with a bound on it, to be visited best first. One thread
 * uses it at a time.
 */
final class Candidates {
  private static final int NUMBER_BITS = 24;

  private long[] keys = new long[64];
  private long[] bounds = new long[64];
  private long[] fields = new long[64];
  private int size;

  /** The candidate that {@link #next} last came to. */
  long bound;

  int interval;
  int side;
  int group;

  /** A cell, a leaf, or a bin and a cell: the caller knows which. */
  int where;

  void clear() {
    size = 0;
  }

  int size() {
    return size;
  }

  void add(long newBound, int newInterval, int newSide, int newGroup, int newWhere) {
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, 2 * size);
      bounds = Arrays.copyOf(bounds, 2 * size);
      fields = Arrays.copyOf(fields, 2 * size);
    }
    bounds[size] = newBound;
    fields[size++] = (long) newWhere << 32 | newInterval << 16 | newGroup << 1 | newSide;
  }

  /** Wide numbers lose their low bits, since the order only saves time. */
  void sort(ValueCode code) {
    int lost = Math.max(0, code.width() + NUMBER_BITS + 1 - Long.SIZE);
    for (int i = 0; i < size; i++) {
      keys[i] = ~(bounds[i] >> lost) << NUMBER_BITS | i;
    }
    Arrays.sort(keys, 0, size);
  }

  /** Comes to the candidate of a rank, and says whether it could still beat its interval's best. */
  boolean next(int rank, Tally tally) {
    int i = (int) keys[rank] & ((1 << NUMBER_BITS) - 1);
    bound = bounds[i];
    where = (int) (fields[i] >> 32);
    interval = (int) fields[i] >> 16;
    group = (char) fields[i] >> 1;
    side = (int) fields[i] & 1;
    return bound > tally.best(interval, side);
  }
}
