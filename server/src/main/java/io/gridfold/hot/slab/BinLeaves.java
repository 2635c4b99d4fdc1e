package io.gridfold.hot.slab;

import io.gridfold.hot.memory.CacheLines;
import io.gridfold.hot.memory.Memory;
import io.gridfold.hot.memory.Space;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.stream.LongStream;

/**
 * Which of its cell's leaves each of a bin's rows lies in. That turns a time into a rank in each
 * leaf, so the leaves need no times of their own. A strip of 64 rows is six words, each with one
 * bit of every row's leaf, the lowest first. One thread uses it at a time.
 */
public final class BinLeaves {
  private static final int STRIP_BYTES = Long.BYTES * Slab.CELL_BITS;
  private static final VarHandle EIGHT =
      MethodHandles.byteArrayViewVarHandle(long[].class, Memory.ORDER);

  /** For each byte, a word with each of its bits in a byte of its own. */
  private static final long[] SPREAD =
      LongStream.range(0, 256).map(bits -> Long.expand(bits, 0x0101_0101_0101_0101L)).toArray();

  /** A bit for each row of a marked leaf, from the first strip of the last range that was read. */
  public long[] marks = new long[64];

  /** A strip's rows whose leaves' low three bits, or high three, are below each number. */
  private final long[] low = new long[9];

  private final long[] high = new long[9];

  static long bytes(int rows) {
    return (long) STRIP_BYTES * ((rows + Long.SIZE - 1) >> 6);
  }

  /** The array is a whole number of strips long. Only the low six bits of a leaf count. */
  static void write(long strips, byte[] leaves, int rows) {
    long at = strips;
    for (int row = 0; row < rows; row += Long.SIZE) {
      for (int plane = 0; plane < Slab.CELL_BITS; plane++, at += Long.BYTES) {
        long word = 0;
        for (int i = 0; i < Long.SIZE; i += Long.BYTES) {
          // The product has the lowest bit of each byte in its top byte.
          long bits = ((long) EIGHT.get(leaves, row + i) >>> plane) & 0x0101_0101_0101_0101L;
          word |= ((bits * 0x0102_0408_1020_4080L) >>> 56) << i;
        }
        Memory.putLong(at, word);
      }
    }
  }

  /** An address for a bin's strips at which those of a range of rows can be read. */
  public static long strips(Space space, long all, int from, int until) {
    long skipped = (long) STRIP_BYTES * (from >> 6);
    return space.at(all + skipped, bytes(until) - skipped) - skipped;
  }

  public static int leafOf(long strips, int row) {
    long at = strips + (long) STRIP_BYTES * (row >> 6);
    int leaf = 0;
    for (int plane = 0; plane < Slab.CELL_BITS; plane++, at += Long.BYTES) {
      leaf |= (int) ((Memory.getLong(at) >>> row) & 1) << plane;
    }
    return leaf;
  }

  /** Shifts a number for each of some rows up, and puts the row's leaf below it. */
  static void append(long strips, int first, int count, long[] numbers, int at) {
    int row = first;
    int end = first + count;
    for (int to = at - first; row < end; ) {
      if (row % Byte.SIZE != 0 || end - row < Byte.SIZE) {
        numbers[to + row] = numbers[to + row] << Slab.CELL_BITS | leafOf(strips, row);
        row++;
        continue;
      }
      long strip = strips + (long) STRIP_BYTES * (row >> 6);
      long eight = 0;
      for (int plane = 0; plane < Slab.CELL_BITS; plane++) {
        eight |=
            SPREAD[(int) (Memory.getLong(strip + (long) Long.BYTES * plane) >>> row) & 0xFF]
                << plane;
      }
      for (int i = 0; i < Byte.SIZE; i++) {
        numbers[to + row + i] =
            numbers[to + row + i] << Slab.CELL_BITS | (eight >>> (Byte.SIZE * i) & 0xFF);
      }
      row += Byte.SIZE;
    }
  }

  public static void want(long strips, int from, int until, CacheLines lines) {
    lines.want(strips + (long) STRIP_BYTES * (from >> 6), strips + bytes(until));
  }

  /**
   * Reads a range of one cell's rows, and returns how many it has marked.
   *
   * @param counted the leaves whose rows are added to their counts, or with a sign of -1 taken away
   * @param marked the leaves whose rows get {@link #marks}
   */
  public int read(
      long strips, int from, int until, long counted, int sign, int[] counts, long marked) {
    int count = ((until + Long.SIZE - 1) >> 6) - (from >> 6);
    if (marks.length < count) {
      marks = new long[2 * count];
    }
    long turns = marked ^ (marked << 1);
    long at = strips + (long) STRIP_BYTES * (from >> 6);
    int rows = 0;
    for (int strip = 0; strip < count; strip++, at += STRIP_BYTES) {
      long range = (strip == 0 ? -1L << from : -1) & (strip == count - 1 ? -1L >>> -until : -1);
      findBelow(low, at, -1);
      findBelow(high, at + 3 * Long.BYTES, range);
      for (long rest = counted; rest != 0; rest &= rest - 1) {
        int leaf = Long.numberOfTrailingZeros(rest);
        long own =
            (low[(leaf & 7) + 1] ^ low[leaf & 7]) & (high[(leaf >> 3) + 1] ^ high[leaf >> 3]);
        counts[leaf] += sign * Long.bitCount(own);
      }
      // Each end of a run of marked leaves flips the rows of all the leaves before it.
      long mark = marked < 0 ? range : 0;
      for (long rest = turns; rest != 0; rest &= rest - 1) {
        int leaf = Long.numberOfTrailingZeros(rest);
        mark ^= high[leaf >> 3] | (high[(leaf >> 3) + 1] & low[leaf & 7]);
      }
      marks[strip] = mark;
      rows += Long.bitCount(mark);
    }
    return rows;
  }

  private static void findBelow(long[] below, long planes, long range) {
    long ones = Memory.getLong(planes);
    long twos = Memory.getLong(planes + Long.BYTES);
    long lower = range & ~Memory.getLong(planes + 2 * Long.BYTES);
    below[1] = lower & ~(ones | twos);
    below[2] = lower & ~twos;
    below[3] = lower & ~(ones & twos);
    below[4] = lower;
    below[5] = lower | (range & ~(ones | twos));
    below[6] = lower | (range & ~twos);
    below[7] = lower | (range & ~(ones & twos));
    below[8] = range;
  }
}
