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
    if (size == timeMillis.length) {
      grow();
    }
    int at = sensorOffsets[size];
    if (at + length > sensorBytes.length) {
      sensorBytes = Arrays.copyOf(sensorBytes, 2 * (at + length));
    }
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
  }

  /** The rows so far, without a copy. Adding more does not change them. */
  public Rows build() {
    return new Rows(size, timeMillis, latE7, lonE7, valueE6, sensorOffsets, sensorBytes);
  }

  private void grow() {
    int capacity = Math.max(8, 2 * size);
    timeMillis = Arrays.copyOf(timeMillis, capacity);
    latE7 = Arrays.copyOf(latE7, capacity);
    lonE7 = Arrays.copyOf(lonE7, capacity);
    valueE6 = Arrays.copyOf(valueE6, capacity);
    sensorOffsets = Arrays.copyOf(sensorOffsets, capacity + 1);
  }
}
