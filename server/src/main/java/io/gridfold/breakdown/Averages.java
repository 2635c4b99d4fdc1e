package io.gridfold.breakdown;

import io.gridfold.env.SecretHash;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;

/**
 * Compares the averages of some entries exactly, each as a whole number and a remainder. Entries
 * are named by their order. One thread uses it.
 */
final class Averages {
  private final SensorSums sums;
  private final int first;
  private final long[] wholes;

  Averages(SensorSums sums) {
    this(sums, 0, sums.used);
  }

  /** Those of a range of entries. */
  Averages(SensorSums sums, int first, int until) {
    this.sums = sums;
    this.first = first;
    wholes = new long[(until - first) / sums.width];
    for (int index = 0; index < wholes.length; index++) {
      wholes[index] = floorOfAverage(sums.words, entry(index));
    }
  }

  private int entry(int index) {
    return first + sums.width * index;
  }

  private static long floorOfAverage(long[] words, int entry) {
    long count = Entries.count(words, entry);
    if (SensorSums.sumHigh(words, entry) == SensorSums.sumLow(words, entry) >> 63) {
      return Math.floorDiv(SensorSums.sumLow(words, entry), count);
    }
    return new BigDecimal(SensorSums.sum(words, entry))
        .divide(BigDecimal.valueOf(count), RoundingMode.FLOOR)
        .longValueExact();
  }

  int compare(int one, int other) {
    return wholes[one] != wholes[other]
        ? Long.compare(wholes[one], wholes[other])
        : Long.compareUnsigned(remainder(one) * count(other), remainder(other) * count(one));
  }

  private long count(int index) {
    return Entries.count(sums.words, entry(index));
  }

  private long remainder(int index) {
    return SensorSums.sumLow(sums.words, entry(index)) - wholes[index] * count(index);
  }

  /** Where the lower middle one begins. */
  int middle() {
    return entry(at((wholes.length - 1) / 2));
  }

  /**
   * The one at a rank from 0, by quickselect. Nobody can foresee its pivots. Each is written to
   * both sides, and only a count moves on, since a branch would be mispredicted half of the time.
   */
  int at(int rank) {
    int[] left = new int[wholes.length];
    int[] above = new int[wholes.length];
    Arrays.setAll(left, index -> index);
    for (int size = left.length; ; ) {
      int hash = SecretHash.finish(SecretHash.term(0, rank) + SecretHash.term(1, size));
      int pivot = left[Math.floorMod(hash, size)];
      int lower = 0;
      int higher = 0;
      for (int at = 0; at < size; at++) {
        int own = left[at];
        int sign = compare(own, pivot);
        left[lower] = own;
        above[higher] = own;
        lower += sign >>> 31;
        higher += -sign >>> 31;
      }
      if (rank < lower) {
        size = lower;
      } else if (rank >= size - higher) {
        rank -= size - higher;
        size = higher;
        System.arraycopy(above, 0, left, 0, size);
      } else {
        return pivot;
      }
    }
  }
}
