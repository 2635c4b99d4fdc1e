package io.gridfold.reading;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Rows as bytes, for chunks, slices and backups. Little-endian: the format version, the row count,
 * then each column whole. A 64-bit column whose range fits in 31 bits is a base and 32-bit steps.
 */
public final class RowsCodec {
  static final byte FORMAT_VERSION = 1;
  static final long WIDE = Long.MIN_VALUE;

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
    return join(List.of(new EncodedRows(bytes)));
  }

  /** Reads parts in order, and joins as many at a time as have at most so many rows together. */
  public static void decode(List<byte[]> parts, int mostRows, Consumer<Rows> sink) {
    var group = new ArrayList<EncodedRows>();
    int size = 0;
    for (byte[] bytes : parts) {
      var part = new EncodedRows(bytes);
      if (size > 0 && part.size > mostRows - size) {
        sink.accept(join(group));
        group.clear();
        size = 0;
      }
      group.add(part);
      size += part.size;
    }
    if (size > 0) {
      sink.accept(join(group));
    }
  }

  private static Rows join(List<EncodedRows> encoded) {
    int size = 0;
    int sensorBytes = 0;
    for (EncodedRows part : encoded) {
      size += part.size;
      sensorBytes += part.sensorBytes();
    }
    var rows =
        new Rows(
            size,
            new long[size],
            new int[size],
            new int[size],
            new long[size],
            new int[size + 1],
            new byte[sensorBytes]);
    int row = 0;
    for (EncodedRows part : encoded) {
      part.copyTo(rows, row);
      row += part.size;
    }
    return rows;
  }

  /** The smallest box that holds the encoded rows. It is empty if there are none. */
  public static Box bounds(byte[] bytes) {
    return new EncodedRows(bytes).bounds();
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
}
