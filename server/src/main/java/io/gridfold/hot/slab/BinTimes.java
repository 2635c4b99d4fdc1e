package io.gridfold.hot.slab;

import io.gridfold.hot.memory.CacheLines;
import io.gridfold.hot.memory.Memory;
import io.gridfold.hot.memory.Space;
import io.gridfold.kernel.Packed;
import java.nio.LongBuffer;

/**
 * The cells and times of a bin's rows, in about three bits each. A row's key is its cell followed
 * by its time in the bin. The keys rise, so they are held in Elias-Fano code: a {@link Packed}
 * column has their low bits, and row i sets bit i + h of a string, where h is the rest of its key.
 */
final class BinTimes {
  private BinTimes() {}

  /** The number of low bits, up to a limit, at which rows among so many keys take least room. */
  static int lowBits(long keys, int rows, int most) {
    int bits = 0;
    while (bits < most && keys >> (bits + 1) > rows + rows / 16) {
      bits++;
    }
    return bits;
  }

  static long highBytes(long keys, int rows, int lowBits) {
    return Long.BYTES * ((rows + (keys >> lowBits)) / Long.SIZE + 1);
  }

  /** Writes the keys of the rows from one on, and uses them up. The string was 0 from there. */
  static void append(long highs, long lows, int firstRow, long[] keys, int count) {
    int lowBits = Packed.widthOf(lows);
    long index = count == 0 ? 0 : ((keys[0] >> lowBits) + firstRow) >> 6;
    long word = Memory.getLong(highs + Long.BYTES * index);
    for (int i = 0; i < count; i++) {
      long bit = (keys[i] >> lowBits) + firstRow + i;
      word = (word & ~((index - (bit >> 6)) >> 63)) | 1L << bit;
      index = bit >> 6;
      Memory.putLong(highs + Long.BYTES * index, word);
      keys[i] &= Packed.mask(lowBits);
    }
    Packed.append(lows, firstRow, keys, 0, lowBits == 0 ? 0 : count, 0);
  }

  /** Names what {@link #rowAt} will read, if its answer is about a row. */
  static void want(
      long highs, long lows, long knownKey, int knownRow, long key, int row, CacheLines lines) {
    int lowBits = Packed.widthOf(lows);
    lines.want(
        highs + (((knownKey >> lowBits) + knownRow) >> 3),
        highs + (((key >> lowBits) + row) >> 3) + Long.BYTES);
    if (lowBits > 0) {
      lines.want(Packed.address(lows, row));
    }
  }

  /** The first row at or after a key, given that for an earlier key whose low bits are 0. */
  static int rowAt(Space space, long highs, long lows, long knownKey, int knownRow, long key) {
    int lowBits = Packed.widthOf(lows);
    long high = key >> lowBits;
    long bit = (knownKey >> lowBits) + knownRow;
    for (long zeros = high - (knownKey >> lowBits); zeros > 0; ) {
      long word = ~wordOf(space, highs, bit) >>> bit;
      int here = Long.bitCount(word);
      bit =
          here < zeros
              ? (bit | 63) + 1
              : bit + 1 + Long.numberOfTrailingZeros(Long.expand(1L << (zeros - 1), word));
      zeros -= here;
    }
    long low = key & Packed.mask(lowBits);
    while (low > 0
        && ((wordOf(space, highs, bit) >>> bit) & 1) != 0
        && space.get(lows, bit - high) < low) {
      bit++;
    }
    return (int) (bit - high);
  }

  /**
   * Fills a buffer with the keys of the rows from one on, given an earlier row as for {@link
   * #rowAt}.
   */
  static void read(
      Space space, long highs, long lows, long knownKey, int knownRow, int first, LongBuffer keys) {
    int lowBits = Packed.widthOf(lows);
    long[] into = keys.array();
    int shift = keys.position() - first;
    int end = first + keys.remaining();
    long bit = (knownKey >> lowBits) + knownRow;
    long word = wordOf(space, highs, bit) & (-1L << bit);
    bit &= -Long.SIZE;
    for (int row = knownRow; row < end; row++, word &= word - 1) {
      while (word == 0) {
        bit += Long.SIZE;
        word = wordOf(space, highs, bit);
      }
      into[shift + Math.max(row, first)] =
          (bit + Long.numberOfTrailingZeros(word) - row) << lowBits;
    }
    int aligned = first & -Packed.ALIGNED_ROWS;
    long some = space.rows(lows, aligned, end);
    for (int row = first; row < end && lowBits > 0; row++) {
      into[shift + row] |= Packed.get(some, row - aligned);
    }
  }

  private static long wordOf(Space space, long highs, long bit) {
    return space.getLong(highs + Long.BYTES * (bit >> 6));
  }
}
