package io.gridfold.hot.slab;

import io.gridfold.reading.Rows;
import java.util.Arrays;

/** Readings in columns that are used again. One thread uses it at a time. */
public final class Columns {
  private static final char[] NO_TAGS = {};

  public int size;
  public int[] lons = {};
  public int[] lats = {};
  public long[] times = {};
  public long[] values = {};

  /** Codes in some {@code SensorIds}. */
  public int[] sensors = {};

  /** Empty if no row has tags. */
  public char[] tags = NO_TAGS;

  /** The node of some {@link Splits} that each row has been routed to. */
  public int[] nodes = {};

  /** Columns with room for just so many rows, which are never routed. */
  public static Columns withRoom(int rows, boolean tagged) {
    var columns = new Columns();
    columns.resize(rows);
    columns.expectTags(tagged);
    return columns;
  }

  public long bytes() {
    return 28L * lons.length + 2L * tags.length;
  }

  public Columns clear() {
    size = 0;
    tags = NO_TAGS;
    return this;
  }

  public boolean hasTags() {
    return tags.length > 0;
  }

  public void expectTags(boolean tagged) {
    if (tagged && !hasTags()) {
      tags = new char[lons.length];
    }
  }

  /** Appends so many listed rows, whose sensors have these codes. */
  public void append(Rows rows, int[] listed, int count, int[] codes) {
    makeRoom(size + count);
    expectTags(rows.tags().length > 0);
    System.arraycopy(codes, 0, sensors, size, count);
    for (int from = 0, until = 1; from < count; from = until++) {
      while (until < count && listed[until] == listed[until - 1] + 1) {
        until++;
      }
      int first = listed[from];
      System.arraycopy(rows.lonE7(), first, lons, size, until - from);
      System.arraycopy(rows.latE7(), first, lats, size, until - from);
      System.arraycopy(rows.timeMillis(), first, times, size, until - from);
      System.arraycopy(rows.valueE6(), first, values, size, until - from);
      if (rows.tags().length > 0) {
        System.arraycopy(rows.tags(), first, tags, size, until - from);
      }
      size += until - from;
    }
  }

  /** Appends those of some other rows that lie in a range of time. */
  public void append(Columns others, int from, int until, long fromMillis, long untilMillis) {
    makeRoom(size + until - from);
    boolean tagged = others.hasTags();
    expectTags(tagged);
    // Rows come nearly in order of time, so most are passed over or copied as one run.
    int first = from;
    while (first < until && others.times[first] < fromMillis) {
      first++;
    }
    int row = first;
    while (row < until && others.times[row] < untilMillis && others.times[row] >= fromMillis) {
      row++;
    }
    others.copy(first, this, size, row - first);
    int count = size + row - first;
    for (; row < until; row++) {
      long time = others.times[row];
      lons[count] = others.lons[row];
      lats[count] = others.lats[row];
      times[count] = time;
      values[count] = others.values[row];
      sensors[count] = others.sensors[row];
      if (tagged) {
        tags[count] = others.tags[row];
      }
      count += (int) ((~(time - fromMillis) & (time - untilMillis)) >>> 63);
    }
    size = count;
  }

  /** Copies some rows to a place in others, which have the room and the same columns. */
  public void copy(int first, Columns to, int at, int count) {
    System.arraycopy(lons, first, to.lons, at, count);
    System.arraycopy(lats, first, to.lats, at, count);
    System.arraycopy(times, first, to.times, at, count);
    System.arraycopy(values, first, to.values, at, count);
    System.arraycopy(sensors, first, to.sensors, at, count);
    if (hasTags()) {
      System.arraycopy(tags, first, to.tags, at, count);
    }
  }

  /**
   * One row more always fits, so that a loop may write a row before it knows whether to keep it.
   */
  public void makeRoom(int rows) {
    if (rows >= lons.length) {
      resize(rows + rows / 4 + 16);
      nodes = Arrays.copyOf(nodes, lons.length);
    }
  }

  private void resize(int rows) {
    lons = Arrays.copyOf(lons, rows);
    lats = Arrays.copyOf(lats, rows);
    times = Arrays.copyOf(times, rows);
    values = Arrays.copyOf(values, rows);
    sensors = Arrays.copyOf(sensors, rows);
    tags = hasTags() ? Arrays.copyOf(tags, rows) : tags;
  }

  public long[] valuesBefore(long millis) {
    long[] found = new long[size];
    int count = 0;
    for (int row = 0; row < size; row++) {
      found[count] = values[row];
      count += times[row] < millis ? 1 : 0;
    }
    return Arrays.copyOf(found, count);
  }
}
