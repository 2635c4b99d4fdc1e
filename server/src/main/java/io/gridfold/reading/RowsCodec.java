package io.gridfold.reading;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Rows as bytes, for chunks, slices and backups. Little-endian: the format version, the row count,
 * then each column whole. A 64-bit column whose range fits in 31 bits is a base and 32-bit steps.
 */
public final class RowsCodec {
  private static final byte FORMAT_VERSION = 1;
  private static final long WIDE = Long.MIN_VALUE;

  private RowsCodec() {}

  public static byte[] encode(Rows rows) {
    int size = rows.size();
    long timeBase = base(rows.timeMillis(), size);
    long valueBase = base(rows.valueE6(), size);
    int sensorBytes = rows.sensorOffsets()[size];
    int rowBytes = (timeBase == WIDE ? 8 : 4) + (valueBase == WIDE ? 8 : 4) + 9;
    var out =
        ByteBuffer.allocate(21 + size * rowBytes + sensorBytes).order(ByteOrder.LITTLE_ENDIAN);
    out.put(FORMAT_VERSION).putInt(size);
    putLongs(out, rows.timeMillis(), size, timeBase);
    putLongs(out, rows.valueE6(), size, valueBase);
    out.asIntBuffer().put(rows.latE7(), 0, size).put(rows.lonE7(), 0, size);
    out.position(out.position() + 8 * size);
    for (int row = 0; row < size; row++) {
      out.put((byte) rows.sensorLength(row));
    }
    return out.put(rows.sensorBytes(), 0, sensorBytes).array();
  }

  /** Reads what {@link #encode} wrote, or throws {@link IllegalArgumentException}. */
  public static Rows decode(byte[] bytes) {
    try {
      return read(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN));
    } catch (java.nio.BufferUnderflowException e) {
      throw new IllegalArgumentException("the rows end early, after " + bytes.length + " bytes", e);
    }
  }

  private static Rows read(ByteBuffer in) {
    byte version = in.get();
    int size = in.getInt();
    if (version != FORMAT_VERSION || size < 0 || size > in.remaining() / 17) {
      throw new IllegalArgumentException(
          "expected rows of format version "
              + FORMAT_VERSION
              + " but got version "
              + version
              + " with "
              + size
              + " rows in "
              + in.limit()
              + " bytes");
    }
    long[] times = getLongs(in, size);
    long[] values = getLongs(in, size);
    int[] lats = new int[size];
    int[] lons = new int[size];
    in.asIntBuffer().get(lats).get(lons);
    in.position(in.position() + 8 * size);
    int[] offsets = new int[size + 1];
    for (int row = 0; row < size; row++) {
      offsets[row + 1] = offsets[row] + Byte.toUnsignedInt(in.get());
    }
    if (offsets[size] != in.remaining()) {
      throw new IllegalArgumentException(
          "expected " + offsets[size] + " bytes of sensors but got " + in.remaining());
    }
    byte[] sensors = new byte[offsets[size]];
    in.get(sensors);
    return new Rows(size, times, lats, lons, values, offsets, sensors);
  }

  private static long base(long[] column, int size) {
    long min = size == 0 ? 0 : column[0];
    long max = min;
    for (int row = 1; row < size; row++) {
      min = Math.min(min, column[row]);
      max = Math.max(max, column[row]);
    }
    return max - min <= Integer.MAX_VALUE ? min : WIDE;
  }

  private static void putLongs(ByteBuffer out, long[] column, int size, long base) {
    out.putLong(base);
    for (int row = 0; row < size; row++) {
      if (base == WIDE) {
        out.putLong(column[row]);
      } else {
        out.putInt((int) (column[row] - base));
      }
    }
  }

  private static long[] getLongs(ByteBuffer in, int size) {
    long base = in.getLong();
    long[] column = new long[size];
    for (int row = 0; row < size; row++) {
      column[row] = base == WIDE ? in.getLong() : base + in.getInt();
    }
    return column;
  }
}
