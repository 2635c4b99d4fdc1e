package io.gridfold.breakdown;

import io.gridfold.env.SecretHash;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Compares the averages of some entries exactly, each as a whole number and a remainder. Entries
 * are named by their order. One thread uses it.
 */
final class Averages {
  private final SensorSums sums;
  private final long[] wholes;

  Averages(SensorSums sums) {
    this.sums = sums;
    wholes = new long[sums.size()];
    Arrays.setAll(wholes, index -> floorOfAverage(sums.words, sums.width * index));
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
    return Entries.count(sums.words, sums.width * index);
  }

  private long remainder(int index) {
    return SensorSums.sumLow(sums.words, sums.width * index) - wholes[index] * count(index);
  }

  /** The one at a rank from 0, by quickselect. Nobody can foresee its pivots. */
  int at(int rank) {
    int[] order = IntStream.range(0, wholes.length).toArray();
    for (int from = 0, until = order.length; ; ) {
      int hash = SecretHash.finish(SecretHash.term(0, from) + SecretHash.term(1, until));
      int pivot = order[from + Math.floorMod(hash, until - from)];
      int lower = from;
      int higher = until;
      for (int at = from; at < higher; ) {
        int own = order[at];
        int sign = compare(own, pivot);
        int place = sign < 0 ? lower++ : sign > 0 ? --higher : at;
        order[at] = order[place];
        order[place] = own;
        at += sign > 0 ? 0 : 1;
      }
      if (rank >= lower && rank < higher) {
        return pivot;
      }
      from = rank < lower ? from : higher;
      until = rank < lower ? lower : until;
    }
  }
}
