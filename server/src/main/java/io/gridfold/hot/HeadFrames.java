package io.gridfold.hot;

import io.gridfold.cell.SensorIds;
import io.gridfold.env.Turn;
import io.gridfold.hot.head.Head;
import io.gridfold.hot.memory.Memory;
import io.gridfold.hot.slab.Columns;
import io.gridfold.kernel.Packed;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * A head as the bodies of a file's frames: first the ids that its rows have, in the order of their
 * table, and then the rows by part. So writing it reads memory only in order.
 *
 * <p>A body is a byte with its kind, an int with its number among those of its kind, an int with a
 * count, and columns of so many numbers. Ids have a column of lengths, and then their text. Rows
 * have times, latitudes, longitudes, values, the ids' positions and tags. A column is its least
 * number, a byte with a width, and each number's distance from the least in so many bytes. All are
 * little-endian. One thread uses an instance, for one file.
 */
public final class HeadFrames {
  private static final byte IDS = -1;
  private static final byte ROWS = -2;
  private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES;
  private static final int MOST_COUNT = 4_096;

  private static final int TIMES = 0;
  private static final int LATS = 1;
  private static final int LONS = 2;
  private static final int VALUES = 3;
  private static final int SENSORS = 4;
  private static final int TAGS = 5;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, Memory.ORDER);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, Memory.ORDER);

  /** A frame of ids. Each is the text from one offset up to the next. */
  private record Ids(int[] offsets, byte[] text) {}

  /** The frames of ids that have been read, by their numbers. */
  private final Map<Integer, Ids> ids = new HashMap<>();

  private byte[] body = {};
  private int at;

  /** Whether a body is one of these. Those of format 1 begin with a big-endian length. */
  public static boolean isOne(byte[] body) {
    return body[0] == IDS || body[0] == ROWS;
  }

  public static boolean hasIds(byte[] body) {
    return body[0] == IDS;
  }

  /** Hands on each body with its length, in an array that it uses again. */
  public void write(HotVersion hot, ObjIntConsumer<byte[]> out) {
    Head.View head = hot.head.head();
    int most = Math.min(MOST_COUNT, head.rows());
    body = new byte[Memory.LINE_BYTES + (most + 1) * (1 + Rows.MAX_SENSOR_BYTES)];
    int firstCode = hot.head.ids().firstCode();
    long[] used = new long[Math.ceilDiv(hot.head.ids().endCode() - firstCode, Long.SIZE)];
    int[] codes = head.columns().sensors;
    for (int part = 0; part < head.partCount(); part++) {
      for (int row = head.start(part), end = head.end(part); row < end; row++) {
        used[(codes[row] - firstCode) >> 6] |= 1L << (codes[row] - firstCode);
      }
      Turn.giveWay();
    }
    writeIds(hot.head.ids(), used, new int[most], out);
    writeRows(head, firstCode, used, new long[TAGS + 1][most], out);
  }

  private void writeIds(SensorIds all, long[] used, int[] codes, ObjIntConsumer<byte[]> out) {
    int count = 0;
    int frames = 0;
    for (int word = 0; word < used.length; word++) {
      for (long rest = used[word]; rest != 0; rest &= rest - 1) {
        if (count == codes.length) {
          putIds(all, codes, frames++, count);
          out.accept(body, at);
          count = 0;
        }
        codes[count++] = all.firstCode() + Long.SIZE * word + Long.numberOfTrailingZeros(rest);
      }
    }
    putIds(all, codes, frames, count);
    out.accept(body, at);
  }

  private void putIds(SensorIds all, int[] codes, int frame, int count) {
    long[] lengths = new long[count];
    Arrays.setAll(lengths, i -> all.length(codes[i]));
    begin(IDS, frame, count);
    putColumn(lengths, count);
    at = all.copyAscending(codes, count, body, at);
  }

  private void writeRows(
      Head.View head, int firstCode, long[] used, long[][] columns, ObjIntConsumer<byte[]> out) {
    int[] usedBefore = new int[used.length];
    for (int word = 1; word < used.length; word++) {
      usedBefore[word] = usedBefore[word - 1] + Long.bitCount(used[word - 1]);
    }
    long[] codes = columns[SENSORS];
    int part = 0;
    int row = head.start(0);
    for (int first = 0; first < head.rows(); first += MOST_COUNT) {
      int count = Math.min(MOST_COUNT, head.rows() - first);
      for (int size = 0, some; size < count; size += some, row += some) {
        while (row == head.end(part)) {
          row = head.start(++part);
        }
        some = Math.min(count - size, head.end(part) - row);
        widen(head.columns(), row, some, columns, size);
      }
      for (int i = 0; i < count; i++) {
        int bit = (int) codes[i] - firstCode;
        codes[i] = (long) usedBefore[bit >> 6] + Long.bitCount(used[bit >> 6] & ~(-1L << bit));
      }
      begin(ROWS, first / MOST_COUNT, count);
      for (long[] column : columns) {
        putColumn(column, count);
      }
      out.accept(body, at);
    }
  }

  private static void widen(Columns rows, int first, int count, long[][] columns, int to) {
    System.arraycopy(rows.times, first, columns[TIMES], to, count);
    System.arraycopy(rows.values, first, columns[VALUES], to, count);
    widen(rows.lats, first, count, columns[LATS], to);
    widen(rows.lons, first, count, columns[LONS], to);
    widen(rows.sensors, first, count, columns[SENSORS], to);
    for (int i = 0; i < count && rows.hasTags(); i++) {
      columns[TAGS][to + i] = rows.tags[first + i];
    }
  }

  private static void widen(int[] numbers, int first, int count, long[] column, int to) {
    for (int i = 0; i < count; i++) {
      column[to + i] = numbers[first + i];
    }
  }

  private void begin(byte kind, int frame, int count) {
    body[0] = kind;
    INT.set(body, 1, frame);
    INT.set(body, 1 + Integer.BYTES, count);
    at = HEADER_BYTES;
  }

  private void putColumn(long[] numbers, int count) {
    long least = numbers[0];
    long greatest = least;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, numbers[i]);
      greatest = Math.max(greatest, numbers[i]);
    }
    int width = Math.ceilDiv(Packed.bitsOf(greatest - least), Byte.SIZE);
    byte[] bytes = body;
    LONG.set(bytes, at, least);
    bytes[at + Long.BYTES] = (byte) width;
    int first = at + Long.BYTES + 1;
    for (int i = 0; i < count && width > 0; i++) {
      LONG.set(bytes, first + width * i, numbers[i] - least);
    }
    at = first + width * count;
  }

  /** Takes a file's sound bodies in order. It leaves out a row whose id it has not been given. */
  public void read(byte[] next, Consumer<Rows> sink) {
    body = next;
    at = HEADER_BYTES;
    int count = (int) INT.get(body, 1 + Integer.BYTES);
    if (body[0] == ROWS) {
      sink.accept(readRows(count));
      return;
    }
    long[] lengths = readColumn(count);
    int[] offsets = new int[count + 1];
    offsets[0] = at;
    for (int i = 0; i < count; i++) {
      offsets[i + 1] = offsets[i] + (int) lengths[i];
    }
    ids.put((int) INT.get(body, 1), new Ids(offsets, body));
  }

  private Rows readRows(int count) {
    long[][] columns = new long[TAGS + 1][];
    for (int column = 0; column < columns.length; column++) {
      columns[column] = readColumn(count);
    }
    var rows = new RowsBuilder(count);
    for (int i = 0; i < count; i++) {
      int code = (int) columns[SENSORS][i];
      if (ids.get(code / MOST_COUNT) instanceof Ids some) {
        int from = some.offsets()[code % MOST_COUNT];
        rows.add(
            some.text(),
            from,
            some.offsets()[code % MOST_COUNT + 1] - from,
            columns[TIMES][i],
            (int) columns[LATS][i],
            (int) columns[LONS][i],
            columns[VALUES][i]);
        rows.tagLast((int) columns[TAGS][i]);
      }
    }
    return rows.build();
  }

  private long[] readColumn(int count) {
    long least = (long) LONG.get(body, at);
    int width = body[at + Long.BYTES];
    at += Long.BYTES + 1;
    long[] numbers = new long[count];
    for (int i = 0; i < count; i++) {
      at += width;
      // The word that ends with a number never reaches past the body.
      long word = (long) LONG.get(body, at - Long.BYTES);
      numbers[i] = least + (width == 0 ? 0 : word >>> (Long.SIZE - Byte.SIZE * width));
    }
    return numbers;
  }
}
