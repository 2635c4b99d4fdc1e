package io.gridfold.hot;

import io.gridfold.reading.Rows;
import java.util.Arrays;

/** Readings without their sensors, in columns that are used again. One thread uses it at a time. */
public final class Columns {
  int size;
  int[] lons = {};
  int[] lats = {};
  long[] times = {};
  long[] values = {};
  int[] sensors = {};
  char[] tags = {};

  /** The node of some {@link Splits} that each row has been routed to. */
  int[] nodes = {};

  public void add(int lonE7, int latE7, long timeMillis, long valueE6) {
    makeRoom(size + 1);
    lons[size] = lonE7;
    lats[size] = latE7;
    times[size] = timeMillis;
    values[size++] = valueE6;
  }

  /** Becomes a range of other rows. */
  Columns set(Rows rows, int from, int until) {
    makeRoom(until - from);
    size = until - from;
    System.arraycopy(rows.lonE7(), from, lons, 0, size);
    System.arraycopy(rows.latE7(), from, lats, 0, size);
    System.arraycopy(rows.timeMillis(), from, times, 0, size);
    System.arraycopy(rows.valueE6(), from, values, 0, size);
    return this;
  }

  /**
   * One row more always fits, so that a loop may write a row before it knows whether to keep it.
   */
  void makeRoom(int rows) {
    if (rows >= lons.length) {
      resize(rows + rows / 4 + 16);
    }
  }

  private void resize(int rows) {
    lons = Arrays.copyOf(lons, rows);
    lats = Arrays.copyOf(lats, rows);
    times = Arrays.copyOf(times, rows);
    values = Arrays.copyOf(values, rows);
    nodes = Arrays.copyOf(nodes, rows);
  }

  /** Becomes the rows of others, which may be these, that lie in a range of time. */
  Columns choose(Columns others, long fromMillis, long untilMillis) {
    int offered = others.size;
    size = 0;
    append(others, 0, offered, fromMillis, untilMillis);
    return this;
  }

  /** Appends those of some other rows that lie in a range of time. */
  void append(Columns others, int from, int until, long fromMillis, long untilMillis) {
    makeRoom(size + until - from);
    int count = size;
    for (int row = from; row < until; row++) {
      long time = others.times[row];
      lons[count] = others.lons[row];
      lats[count] = others.lats[row];
      times[count] = time;
      values[count] = others.values[row];
      count += (int) ((~(time - fromMillis) & (time - untilMillis)) >>> 63);
    }
    size = count;
  }
}
