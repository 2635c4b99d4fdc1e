package io.gridfold.hot.search;

import io.gridfold.hot.slab.Tally;
import io.gridfold.hot.slab.ValueCode;
import io.gridfold.kernel.Kernels;
import io.gridfold.kernel.Packed;
import io.gridfold.reading.Totals;
import io.gridfold.walk.Marks;
import io.gridfold.walk.RowChunk;
import java.util.Arrays;

/**
 * The narrow numbers of a chunk and its tags, unpacked once for all the buckets that it meets. One
 * thread uses it at a time.
 */
final class ShortNumbers {
  private static final long ONE_ROW = 1L << Integer.SIZE;

  final short[] numbers = new short[RowChunk.MOST_ROWS];
  final short[] tags = new short[RowChunk.MOST_ROWS];

  /**
   * For each offset: the count followed by the sum, the greatest number, and the greatest
   * complement. All are 0 between calls.
   */
  private final long[] sums = new long[RowChunk.MOST_ROWS];

  private final int[] best = new int[Tally.SIDES * RowChunk.MOST_ROWS];

  void unpack(long column, int rows) {
    Kernels.packed().unpack(column, rows, numbers);
  }

  /** A column of no width is not read. */
  void unpackTags(long column, int rows) {
    if (Packed.widthOf(column) == 0) {
      Arrays.fill(tags, 0, rows, (short) 0);
    } else {
      Kernels.packed().unpack(column, rows, tags);
    }
  }

  /** Tallies each of the marked rows under its own offset, which is below their number. */
  void addEach(long[] marks, int rows, int[] offsets) {
    for (int word = 0, words = Marks.words(rows); word < words; ) {
      int end = word;
      while (end < words && marks[end] == -1) {
        end++;
      }
      addAll(Long.SIZE * word, Long.SIZE * end, offsets);
      for (long rest = end < words ? marks[end] : 0; rest != 0; rest &= rest - 1) {
        int row = Long.SIZE * end + Long.numberOfTrailingZeros(rest);
        add(offsets[row], numbers[row]);
      }
      word = end + 1;
    }
  }

  private void addAll(int from, int until, int[] offsets) {
    for (int row = from; row < until; row++) {
      add(offsets[row], numbers[row]);
    }
  }

  private void add(int offset, int number) {
    sums[offset] += ONE_ROW + number;
    best[2 * offset] = Math.max(best[2 * offset], number);
    best[2 * offset + 1] = Math.max(best[2 * offset + 1], number ^ Short.MAX_VALUE);
  }

  /** Moves what it has tallied under so many offsets to the buckets from one on. */
  void moveTo(Totals totals, int firstBucket, int offsets, ValueCode code) {
    for (int at = 0; at < offsets; at++) {
      if (sums[at] != 0) {
        int min = best[2 * at + 1] ^ Short.MAX_VALUE;
        code.addTo(
            totals,
            firstBucket + at,
            sums[at] >> Integer.SIZE,
            sums[at] % ONE_ROW,
            0,
            min,
            best[2 * at]);
        sums[at] = 0;
        best[2 * at] = 0;
        best[2 * at + 1] = 0;
      }
    }
  }
}
