package io.gridfold.kernel;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Columns of numbers outside the heap, packed end to end with the lowest bit first. A column is
 * named by a long: the address of its row 0, with its width in the top byte. Numbers of 64 bits are
 * signed, and all others unsigned. Every eighth row begins on a byte. Nothing checks an address.
 */
public final class Packed {
  /** A multiple of this is a row that begins on a byte. */
  public static final int ALIGNED_ROWS = Byte.SIZE;

  @SuppressWarnings("restricted")
  static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;

  /** The quick compiler makes a plain load of this, and three times as much of a layout's. */
  private static final VarHandle LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ORDER).varHandle();

  private static final int ADDRESS_BITS = 56;

  /** For each width, the lowest bit of as many numbers as a load at any bit gives whole. */
  private static final long[] LOW_BITS = new long[Integer.SIZE + 1];

  static {
    for (int width = 1; width < LOW_BITS.length; width++) {
      for (int bit = 0; bit + width <= Long.SIZE - 7; bit += width) {
        LOW_BITS[width] |= 1L << bit;
      }
    }
  }

  private Packed() {}

  /**
   * The least width that holds so many bits. At these widths no number spans more than four bytes,
   * or from 33 bits on more than eight.
   */
  public static int width(int bits) {
    if (bits > Integer.SIZE) {
      return bits <= Long.SIZE - Byte.SIZE ? bits : Long.SIZE;
    }
    return bits <= 26 ? bits : (bits + 3) & -4;
  }

  /** How many bits a number needs that is not negative. */
  public static int bitsOf(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }

  public static long column(long address, int width) {
    return address + ((long) width << ADDRESS_BITS);
  }

  /** A column's rows from one on that begins on a byte. */
  public static long from(long column, long row) {
    return column + ((row * widthOf(column)) >> 3);
  }

  public static int widthOf(long column) {
    return (int) (column >>> ADDRESS_BITS);
  }

  /** Where a row's first bit is. */
  public static long address(long column, long row) {
    return (column & ((1L << ADDRESS_BITS) - 1)) + ((row * widthOf(column)) >> 3);
  }

  public static long mask(int width) {
    return ~(-1L << width) | -(width >> 6);
  }

  /** The room that a column needs. Numbers are written as longs, so a few bytes stay free. */
  public static long bytes(long rows, int width) {
    return ((rows * width) >> 3) + Long.BYTES;
  }

  /** Where the bytes end that the kernels load for a range of rows. */
  public static long loadedUntil(long column, int from, int until) {
    int first = from & -ALIGNED_ROWS;
    return address(column, first + (Math.max(0, until - 1 - first) & -16))
        + (widthOf(column) > Short.SIZE ? Kernels.VECTOR_BYTES : Kernels.VECTOR_BYTES / 2);
  }

  public static long get(long column, long row) {
    return bitsFrom(bit(column, row)) & mask(widthOf(column));
  }

  /** The address of a row, in bits. */
  static long bit(long column, long row) {
    return (column << Byte.SIZE >>> 5) + row * widthOf(column);
  }

  /** At least 57 bits, or all 64 from the start of a byte. */
  static long bitsFrom(long bit) {
    return (long) LONG.get(ALL, bit >>> 3) >>> ((int) bit & 7);
  }

  /**
   * The first row with a number in a range of a column of up to 32 bits, or else the range's end.
   * It compares a word's numbers at once.
   */
  public static int find(long column, int from, int until, long number) {
    int width = widthOf(column);
    if (width == 0 || number >>> width != 0) {
      return number == 0 ? from : until;
    }
    long lows = LOW_BITS[width];
    long highs = lows << (width - 1);
    long sought = number * lows;
    int step = width * Long.bitCount(lows);
    long first = address(column, 0);
    for (long bit = (long) from * width, end = (long) until * width; bit < end; bit += step) {
      long differences = (word(first + (bit >> 3)) >>> (bit & 7)) ^ sought;
      // A borrow may spoil the numbers after the first that is equal, but none before it.
      long equal = (differences - lows) & ~differences & highs;
      if (equal != 0) {
        return (int) Math.min(until, (bit + Long.numberOfTrailingZeros(equal)) / width);
      }
    }
    return until;
  }

  static long word(long address) {
    return (long) LONG.get(ALL, address);
  }

  /**
   * Writes a range of numbers, less an origin, after a column's first rows. Other threads may go on
   * reading those.
   */
  public static void append(
      long column, long rows, long[] numbers, int from, int until, long origin) {
    int width = widthOf(column);
    long at = address(column, rows);
    int held = (int) (rows * width) & 7;
    long word = word(at) & ~(-1L << held);
    for (int i = from; i < until; i++) {
      word |= (numbers[i] - origin) << held;
      LONG.set(ALL, at, word);
      held += width;
      at += held >> 3;
      word = width == Long.SIZE ? 0 : word >>> (held & -8);
      held &= 7;
    }
  }
}
