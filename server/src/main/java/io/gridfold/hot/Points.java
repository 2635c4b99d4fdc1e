package io.gridfold.hot;

import java.util.Arrays;

/** Readings without their sensors, in columns that are used again. One thread uses it at a time. */
public final class Points {
  int size;
  long[] lons = {};
  long[] lats = {};
  long[] times = {};
  long[] values = {};

  /** Each row's leaf, once {@link Splits#route} has found it. */
  long[] leaves = {};

  /** Room for a number, a page and a position for each row, for whoever is working on them. */
  long[] numbers = {};

  int[] pages = {};
  int[] positions = {};

  public void add(int lonE7, int latE7, long timeMillis, long valueE6) {
    makeRoom(size + 1);
    lons[size] = lonE7;
    lats[size] = latE7;
    times[size] = timeMillis;
    values[size++] = valueE6;
  }

  /** Empties it, and lets go of its arrays if they are for more rows than is usual. */
  Points clear(int usualRows) {
    size = 0;
    if (lons.length > usualRows) {
      resize(0);
    }
    return this;
  }

  void makeRoom(int rows) {
    if (rows > lons.length) {
      resize(rows + rows / 4 + 16);
    }
  }

  private void resize(int rows) {
    lons = Arrays.copyOf(lons, rows);
    lats = Arrays.copyOf(lats, rows);
    times = Arrays.copyOf(times, rows);
    values = Arrays.copyOf(values, rows);
    leaves = Arrays.copyOf(leaves, rows);
    numbers = new long[rows];
    pages = new int[rows];
    positions = new int[rows];
  }

  /** Becomes the rows of others that lie in a range of time, in their order. */
  Points choose(Points others, long fromMillis, long untilMillis) {
    int[] chosen = others.positions;
    int count = 0;
    for (int row = 0; row < others.size; row++) {
      long time = others.times[row];
      chosen[count] = row;
      count += (int) ((~(time - fromMillis) & (time - untilMillis)) >>> 63);
    }
    return take(others, chosen, count);
  }

  /** Becomes the rows of others that come before a time, in order of leaf. */
  Points chooseByLeaf(Points others, long untilMillis, int leafCount) {
    int[] starts = new int[leafCount + 2];
    long[] slots = others.numbers;
    for (int row = 0; row < others.size; row++) {
      slots[row] = others.times[row] < untilMillis ? others.leaves[row] : leafCount;
      starts[(int) slots[row] + 1]++;
    }
    for (int leaf = 0; leaf < leafCount; leaf++) {
      starts[leaf + 1] += starts[leaf];
    }
    int count = starts[leafCount];
    for (int row = 0; row < others.size; row++) {
      others.positions[starts[(int) slots[row]]++] = row;
    }
    return take(others, others.positions, count);
  }

  /** The others may be these, if the rows ascend. */
  private Points take(Points others, int[] rows, int count) {
    makeRoom(count);
    take(others.lons, rows, count, lons);
    take(others.lats, rows, count, lats);
    take(others.times, rows, count, times);
    take(others.values, rows, count, values);
    take(others.leaves, rows, count, leaves);
    size = count;
    return this;
  }

  private static void take(long[] from, int[] rows, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      to[i] = from[rows[i]];
    }
  }
}
