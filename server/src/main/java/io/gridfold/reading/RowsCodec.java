package io.gridfold.reading;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Rows as bytes, for chunks, slices and backups. Little-endian: the format version, the row count,
 * then each column whole. A 64-bit column whose range fits in 31 bits is a base and 32-bit steps.
 * Version 2 is for rows of which some have tags, and has that column after the longitudes.
 */
public final class RowsCodec {
  static final byte PLAIN_VERSION = 1;
  static final byte TAGGED_VERSION = 2;
  static final long WIDE = Long.MIN_VALUE;
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle CHAR =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private RowsCodec() {}

  public static byte[] encode(Rows rows) {
    return encode(rows, rows.numbers());
  }

  /** Encodes the rows with these numbers. */
  public static byte[] encode(Rows rows, int[] chosen) {
    int size = chosen.length;
    long timeBase = base(rows.timeMillis(), chosen);
    long valueBase = base(rows.valueE6(), chosen);
    int sensorBytes = 0;
    for (int row : chosen) {
      sensorBytes += rows.sensorLength(row);
    }
    boolean tagged = hasTags(rows.tags(), chosen);
    int rowBytes = (timeBase == WIDE ? 8 : 4) + (valueBase == WIDE ? 8 : 4) + (tagged ? 11 : 9);
    byte[] out = new byte[21 + size * rowBytes + sensorBytes];
    out[0] = tagged ? TAGGED_VERSION : PLAIN_VERSION;
    INT.set(out, 1, size);
    int at = putLongs(out, 1 + Integer.BYTES, rows.timeMillis(), chosen, timeBase);
    at = putLongs(out, at, rows.valueE6(), chosen, valueBase);
    at = putInts(out, at, rows.latE7(), chosen);
    at = putInts(out, at, rows.lonE7(), chosen);
    for (int i = 0; tagged && i < size; i++) {
      CHAR.set(out, at, rows.tags()[chosen[i]]);
      at += Character.BYTES;
    }
    int textAt = at + size;
    for (int row : chosen) {
      int length = rows.sensorLength(row);
      out[at++] = (byte) length;
      System.arraycopy(rows.sensorBytes(), rows.sensorOffsets()[row], out, textAt, length);
      textAt += length;
    }
    return out;
  }

  private static boolean hasTags(char[] tags, int[] chosen) {
    for (int i = 0; tags.length > 0 && i < chosen.length; i++) {
      if (tags[chosen[i]] != 0) {
        return true;
      }
    }
    return false;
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
    boolean tagged = false;
    for (EncodedRows part : encoded) {
      size += part.size;
      tagged |= part.tagged;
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
            new byte[sensorBytes],
            tagged ? new char[size] : Rows.NO_TAGS);
    int row = 0;
    for (EncodedRows part : encoded) {
      part.copyTo(rows, row);
      row += part.size;
    }
    return rows;
  }

  public static int count(byte[] bytes) {
    return (int) INT.get(bytes, 1);
  }

  /** The smallest box that holds the encoded rows. It is empty if there are none. */
  public static Box bounds(byte[] bytes) {
    return new EncodedRows(bytes).bounds();
  }

  private static long base(long[] column, int[] chosen) {
    long min = chosen.length == 0 ? 0 : column[chosen[0]];
    long max = min;
    for (int row : chosen) {
      min = Math.min(min, column[row]);
      max = Math.max(max, column[row]);
    }
    return max - min <= Integer.MAX_VALUE ? min : WIDE;
  }

  /** Returns where the column ends. */
  private static int putLongs(byte[] out, int from, long[] column, int[] chosen, long base) {
    LONG.set(out, from, base);
    int at = from + Long.BYTES;
    for (int i = 0; i < chosen.length; i++) {
      if (base == WIDE) {
        LONG.set(out, at + Long.BYTES * i, column[chosen[i]]);
      } else {
        INT.set(out, at + Integer.BYTES * i, (int) (column[chosen[i]] - base));
      }
    }
    return at + chosen.length * (base == WIDE ? Long.BYTES : Integer.BYTES);
  }

  private static int putInts(byte[] out, int at, int[] column, int[] chosen) {
    for (int i = 0; i < chosen.length; i++) {
      INT.set(out, at + Integer.BYTES * i, column[chosen[i]]);
    }
    return at + Integer.BYTES * chosen.length;
  }
}
