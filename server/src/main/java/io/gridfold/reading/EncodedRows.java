package io.gridfold.reading;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Finds the columns in what {@link RowsCodec} wrote, and reads them in place. Immutable. */
final class EncodedRows {
  private static final int TIMES_AT = 5;

  /** The fewest bytes that a row takes. */
  private static final int ROW_BYTES = 17;

  final int size;
  final boolean tagged;
  private final ByteBuffer in;
  private final int valuesAt;
  private final int latsAt;
  private final int lonsAt;
  private final int tagsAt;
  private final int lengthsAt;
  private final int sensorsAt;

  EncodedRows(byte[] bytes) {
    in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    reach(TIMES_AT);
    size = in.getInt(1);
    tagged = bytes[0] == RowsCodec.TAGGED_VERSION;
    if (!(tagged || bytes[0] == RowsCodec.PLAIN_VERSION)
        || size < 0
        || size > bytes.length / ROW_BYTES) {
      throw new IllegalArgumentException(
          "expected rows of a format version up to "
              + RowsCodec.TAGGED_VERSION
              + " but got version "
              + bytes[0]
              + " with "
              + size
              + " rows in "
              + bytes.length
              + " bytes");
    }
    valuesAt = skipLongs(TIMES_AT);
    latsAt = skipLongs(valuesAt);
    lonsAt = latsAt + Integer.BYTES * size;
    tagsAt = lonsAt + Integer.BYTES * size;
    lengthsAt = tagsAt + (tagged ? Character.BYTES * size : 0);
    sensorsAt = reach(lengthsAt + size);
  }

  private int skipLongs(int at) {
    int first = reach(at + Long.BYTES);
    return first + size * (in.getLong(at) == RowsCodec.WIDE ? Long.BYTES : Integer.BYTES);
  }

  private int reach(int at) {
    if (at > in.limit()) {
      throw new IllegalArgumentException("the rows end early, after " + in.limit() + " bytes");
    }
    return at;
  }

  int sensorBytes() {
    return in.limit() - sensorsAt;
  }

  /** Fills in rows from one number on. Those before it are there already. */
  void copyTo(Rows rows, int first) {
    copyLongs(TIMES_AT, rows.timeMillis(), first);
    copyLongs(valuesAt, rows.valueE6(), first);
    in.slice(latsAt, lengthsAt - latsAt)
        .order(in.order())
        .asIntBuffer()
        .get(rows.latE7(), first, size)
        .get(rows.lonE7(), first, size);
    if (tagged) {
      in.slice(tagsAt, lengthsAt - tagsAt)
          .order(in.order())
          .asCharBuffer()
          .get(rows.tags(), first, size);
    }
    int[] offsets = rows.sensorOffsets();
    byte[] bytes = in.array();
    int end = offsets[first];
    for (int row = 0; row < size; row++) {
      end += Byte.toUnsignedInt(bytes[lengthsAt + row]);
      offsets[first + row + 1] = end;
    }
    if (end - offsets[first] != sensorBytes()) {
      throw new IllegalArgumentException(
          "expected " + (end - offsets[first]) + " bytes of sensors but got " + sensorBytes());
    }
    in.get(sensorsAt, rows.sensorBytes(), offsets[first], sensorBytes());
  }

  private void copyLongs(int at, long[] column, int first) {
    long base = in.getLong(at);
    int from = at + Long.BYTES;
    if (base == RowsCodec.WIDE) {
      in.slice(from, Long.BYTES * size).order(in.order()).asLongBuffer().get(column, first, size);
      return;
    }
    for (int row = 0; row < size; row++) {
      column[first + row] = base + intAt(from, row);
    }
  }

  private int intAt(int column, int row) {
    return (int) RowsCodec.INT.get(in.array(), column + Integer.BYTES * row);
  }

  Box bounds() {
    long base = in.getLong(TIMES_AT);
    int timesAt = TIMES_AT + Long.BYTES;
    long firstMillis = Long.MAX_VALUE;
    long lastMillis = Long.MIN_VALUE;
    if (base == RowsCodec.WIDE) {
      for (int row = 0; row < size; row++) {
        firstMillis = Math.min(firstMillis, in.getLong(timesAt + Long.BYTES * row));
        lastMillis = Math.max(lastMillis, in.getLong(timesAt + Long.BYTES * row));
      }
    } else if (size > 0) {
      firstMillis = base + least(timesAt);
      lastMillis = base + greatest(timesAt);
    }
    return new Box(
        least(lonsAt),
        greatest(lonsAt) + 1,
        least(latsAt),
        greatest(latsAt) + 1,
        firstMillis,
        lastMillis + 1);
  }

  /** A plain loop over one column, which the compiler makes vector code of. */
  private int least(int column) {
    int least = Integer.MAX_VALUE;
    for (int row = 0; row < size; row++) {
      least = Math.min(least, intAt(column, row));
    }
    return least;
  }

  private int greatest(int column) {
    int greatest = Integer.MIN_VALUE;
    for (int row = 0; row < size; row++) {
      greatest = Math.max(greatest, intAt(column, row));
    }
    return greatest;
  }
}
