package io.gridfold.hot.slab;

import io.gridfold.kernel.Kernels;
import io.gridfold.kernel.Packed;
import io.gridfold.kernel.PackedKernels;
import io.gridfold.reading.Totals;

/**
 * Totals of a slab's numbers, before they are turned into values. An extreme is kept for each of
 * two sides: the greatest number, and the greatest complement, so that one rule seeks both. One
 * thread uses it at a time.
 */
public final class Tally {
  static final int GREATEST = 0;
  static final int LEAST = 1;
  public static final int SIDES = 2;

  private static final int COUNT = 0;
  private static final int SUM = 1;
  private static final int HIGH_HALVES = 2;
  private static final int BEST = 3;
  private static final int WORDS = 5;

  private final long[] words;

  public Tally(int buckets) {
    words = new long[WORDS * buckets];
  }

  public void clear(int bucket) {
    int at = WORDS * bucket;
    words[at + COUNT] = 0;
    words[at + SUM] = 0;
    words[at + HIGH_HALVES] = 0;
    words[at + BEST + GREATEST] = Long.MIN_VALUE;
    words[at + BEST + LEAST] = Long.MIN_VALUE;
  }

  public long count(int bucket) {
    return words[WORDS * bucket + COUNT];
  }

  long sum(int bucket) {
    return words[WORDS * bucket + SUM];
  }

  long highHalves(int bucket) {
    return words[WORDS * bucket + HIGH_HALVES];
  }

  public long best(int bucket, int side) {
    return words[WORDS * bucket + BEST + side];
  }

  public void addSums(int bucket, long count, long sum, long highHalves) {
    int at = WORDS * bucket;
    words[at + COUNT] += count;
    words[at + SUM] += sum;
    words[at + HIGH_HALVES] += highHalves;
  }

  public void addSums(int bucket, int sign, int other) {
    addSums(bucket, sign * count(other), sign * sum(other), sign * highHalves(other));
  }

  public void offer(int bucket, int side, long best) {
    int at = WORDS * bucket + BEST + side;
    words[at] = Math.max(words[at], best);
  }

  void offerRange(int bucket, long min, long max) {
    offer(bucket, GREATEST, max);
    offer(bucket, LEAST, ~min);
  }

  public void offerBoth(int bucket, int other) {
    offer(bucket, GREATEST, best(other, GREATEST));
    offer(bucket, LEAST, best(other, LEAST));
  }

  /** Adds the totals that a kernel has found. */
  public void add(int bucket, long[] found) {
    addSums(
        bucket,
        found[PackedKernels.COUNT],
        found[PackedKernels.SUM],
        found[PackedKernels.HIGH_HALVES]);
    offerRange(bucket, found[PackedKernels.MIN], found[PackedKernels.MAX]);
  }

  /** Adds the count and the sum of a range of a column, or with a sign of -1 takes them away. */
  public void addRows(int bucket, int sign, long column, int from, int until) {
    addSums(bucket, (long) sign * (until - from), 0, 0);
    if (Packed.widthOf(column) > Integer.SIZE) {
      for (int row = from; row < until; row++) {
        addWide(bucket, sign, Packed.get(column, row));
      }
      return;
    }
    for (int row = from; row < until; row += PackedKernels.MOST_ROWS) {
      int end = Math.min(until, row + PackedKernels.MOST_ROWS);
      addSums(bucket, 0, sign * Kernels.packed().sum(column, row, end), 0);
    }
  }

  /** The same for only the sum of the marked ones of a column's first rows. */
  public void addMarkedSum(int bucket, int sign, long column, int rows, long[] marks) {
    if (Packed.widthOf(column) > Integer.SIZE) {
      for (int row = 0; row < rows; row++) {
        addWide(bucket, sign * ((marks[row >>> 6] >>> row) & 1), Packed.get(column, row));
      }
      return;
    }
    for (int row = 0; row < rows; row += PackedKernels.MOST_ROWS) {
      int some = Math.min(rows - row, PackedKernels.MOST_ROWS);
      long sum = Kernels.packed().sumMarked(Packed.from(column, row), some, marks, row >>> 6);
      addSums(bucket, 0, sign * sum, 0);
    }
  }

  private void addWide(int bucket, long times, long number) {
    addSums(bucket, 0, times * number, times * (number >> 32));
  }

  /** Starts from extremes that other rows have reached, so that no search seeks lesser ones. */
  public void seed(int bucket, ValueCode code, Totals totals, int theirs) {
    if (totals.count(theirs) > 0) {
      offerRange(
          bucket, code.numberFrom(totals.minE6(theirs)), code.numberTo(totals.maxE6(theirs)));
    }
  }

  public void addTo(Totals totals, int theirs, ValueCode code, int bucket) {
    code.addTo(
        totals,
        theirs,
        count(bucket),
        sum(bucket),
        highHalves(bucket),
        ~best(bucket, LEAST),
        best(bucket, GREATEST));
  }
}
