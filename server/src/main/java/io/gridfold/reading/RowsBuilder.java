package io.gridfold.reading;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Collects readings that are already valid. One thread uses it at a time. */
public final class RowsBuilder {
  private int size;
  private long[] timeMillis;
  private int[] latE7;
  private int[] lonE7;
  private long[] valueE6;
  private int[] sensorOffsets;
  private byte[] sensorBytes;
  private char[] tags = Rows.NO_TAGS;

  public RowsBuilder(int expectedRows) {
    this(expectedRows, expectedRows * 18);
  }

  public RowsBuilder(int expectedRows, int expectedSensorBytes) {
    timeMillis = new long[expectedRows];
    latE7 = new int[expectedRows];
    lonE7 = new int[expectedRows];
    valueE6 = new long[expectedRows];
    sensorOffsets = new int[expectedRows + 1];
    sensorBytes = new byte[expectedSensorBytes];
  }

  public int size() {
    return size;
  }

  /** Adds a reading whose sensor is a range of UTF-8 bytes. */
  public void add(byte[] sensor, int offset, int length, long time, int lat, int lon, long value) {
    makeRoom(1, length);
    int at = sensorOffsets[size];
    System.arraycopy(sensor, offset, sensorBytes, at, length);
    timeMillis[size] = time;
    latE7[size] = lat;
    lonE7[size] = lon;
    valueE6[size] = value;
    sensorOffsets[++size] = at + length;
  }

  public RowsBuilder add(String sensor, long time, int lat, int lon, long value) {
    byte[] bytes = sensor.getBytes(StandardCharsets.UTF_8);
    add(bytes, 0, bytes.length, time, lat, lon, value);
    return this;
  }

  public void add(Rows rows, int row) {
    add(
        rows.sensorBytes(),
        rows.sensorOffsets()[row],
        rows.sensorLength(row),
        rows.timeMillis()[row],
        rows.latE7()[row],
        rows.lonE7()[row],
        rows.valueE6()[row]);
    tagLast(rows.tag(row));
  }

  /** Gives the row that was just added its tags. */
  public void tagLast(int tag) {
    if (tag != 0) {
      tags()[size - 1] = (char) tag;
    }
  }

  /** Changes a row's tags, also in rows that have been built. */
  public void retag(int row, int tag) {
    tags()[row] = (char) tag;
  }

  private char[] tags() {
    if (tags.length == 0) {
      tags = new char[timeMillis.length];
    }
    return tags;
  }

  /** Adds a range of rows, a column at a time. */
  public void add(Rows rows, int from, int until) {
    int count = until - from;
    int[] offsets = rows.sensorOffsets();
    int length = offsets[until] - offsets[from];
    makeRoom(count, length);
    System.arraycopy(rows.timeMillis(), from, timeMillis, size, count);
    System.arraycopy(rows.latE7(), from, latE7, size, count);
    System.arraycopy(rows.lonE7(), from, lonE7, size, count);
    System.arraycopy(rows.valueE6(), from, valueE6, size, count);
    System.arraycopy(rows.sensorBytes(), offsets[from], sensorBytes, sensorOffsets[size], length);
    if (rows.tags().length > 0) {
      System.arraycopy(rows.tags(), from, tags(), size, count);
    }
    int shift = sensorOffsets[size] - offsets[from];
    for (int i = 1; i <= count; i++) {
      sensorOffsets[size + i] = offsets[from + i] + shift;
    }
    size += count;
  }

  /** The rows so far, without a copy. Adding more does not change them. */
  public Rows build() {
    return new Rows(size, timeMillis, latE7, lonE7, valueE6, sensorOffsets, sensorBytes, tags);
  }

  private void makeRoom(int moreRows, int moreBytes) {
    if (size + moreRows > timeMillis.length) {
      grow(Math.max(size + moreRows, Math.max(8, 2 * size)));
    }
    if (sensorOffsets[size] + moreBytes > sensorBytes.length) {
      int needed = sensorOffsets[size] + moreBytes;
      long usable = Math.max(needed, (long) Rows.MAX_SENSOR_BYTES * timeMillis.length);
      sensorBytes = Arrays.copyOf(sensorBytes, (int) Math.min(2L * needed, usable));
    }
  }

  private void grow(int capacity) {
    timeMillis = Arrays.copyOf(timeMillis, capacity);
    latE7 = Arrays.copyOf(latE7, capacity);
    lonE7 = Arrays.copyOf(lonE7, capacity);
    valueE6 = Arrays.copyOf(valueE6, capacity);
    sensorOffsets = Arrays.copyOf(sensorOffsets, capacity + 1);
    tags = tags.length == 0 ? tags : Arrays.copyOf(tags, capacity);
  }
}
