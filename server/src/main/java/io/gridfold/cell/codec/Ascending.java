package io.gridfold.cell.codec;

import java.util.Arrays;

/**
 * The high parts of ascending numbers, in unary (Elias-Fano): row {@code r} with high part {@code
 * h} sets bit {@code r + h}. The low parts are {@link Planes}, just wide enough that this takes one
 * to three bits a row.
 */
public final class Ascending {
  private static final long ONES = 0;
  private static final long ZEROS = -1;

  private Ascending() {}

  public static int lowBits(long largest, int rows) {
    // The bits of largest / (2 * rows), without dividing.
    int nearly = Math.max(0, Planes.bits(largest) - Planes.bits(2L * rows));
    return nearly + (int) ((2L * rows - 1 - (largest >>> nearly)) >>> 63);
  }

  /** The bits end with a zero, which closes the last high part. */
  public static int words(long largest, int rows) {
    return Planes.strips(rows + (int) (largest >>> lowBits(largest, rows)) + 1);
  }

  /** Moves the high parts of some numbers into words, and leaves the low parts. */
  public static void pack(long[] numbers, int rows, int lowBits, long[] block, int at, int words) {
    Arrays.fill(block, at, at + words, 0);
    for (int row = 0; row < rows; row++) {
      int bit = row + (int) (numbers[row] >>> lowBits);
      block[at + (bit >>> 6)] |= 1L << bit;
      numbers[row] &= (1L << lowBits) - 1;
    }
  }

  /** Adds the high parts to the low ones. */
  public static void unpack(long[] block, int at, int rows, int lowBits, long[] numbers) {
    for (int word = 0, row = 0; row < rows; word++) {
      for (long ones = block[at + word]; ones != 0; ones &= ones - 1, row++) {
        numbers[row] |= (64L * word + Long.numberOfTrailingZeros(ones) - row) << lowBits;
      }
    }
  }

  /** How many rows are below a limit, which is at most the largest number. */
  public static int rank(long[] block, int strips, int lowBits, long limit) {
    int at = lowBits * strips;
    int high = (int) (limit >>> lowBits);
    int from = high == 0 ? 0 : position(block, at, ZEROS, high - 1) - (high - 1);
    int until = position(block, at, ZEROS, high) - high;
    long low = limit & ((1L << lowBits) - 1);
    while (from < until) {
      int middle = (from + until) >>> 1;
      if (Planes.get(block, strips, lowBits, middle) < low) {
        from = middle + 1;
      } else {
        until = middle;
      }
    }
    return from;
  }

  /** One row's number. */
  public static long get(long[] block, int strips, int lowBits, int row) {
    long high = (long) position(block, lowBits * strips, ONES, row) - row;
    return high << lowBits | Planes.get(block, strips, lowBits, row);
  }

  /** Where the bit of one kind lies that has so many of its kind before it. */
  private static int position(long[] block, int at, long kind, int before) {
    int word = 0;
    for (; Long.bitCount(kind ^ block[at + word]) <= before; word++) {
      before -= Long.bitCount(kind ^ block[at + word]);
    }
    return 64 * word
        + Long.numberOfTrailingZeros(Long.expand(1L << before, kind ^ block[at + word]));
  }
}
