package io.gridfold.breakdown;

import static io.gridfold.breakdown.Tallies.COUNTED;
import static io.gridfold.breakdown.Tallies.KEY;
import static io.gridfold.breakdown.Tallies.SUMMED;
import static io.gridfold.breakdown.Tallies.SUM_HIGH;
import static io.gridfold.breakdown.Tallies.SUM_LOW;

import io.gridfold.reading.Totals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Some tiles' tallies in the range of buckets that make one window. One thread uses it at a time.
 */
public record WindowTallies(PlaceTallies place, int fromBucket, int untilBucket) {
  /**
   * The distinct values, in order.
   *
   * @param ranks for each, how many readings are no higher
   */
  public record Distribution(long[] valuesE6, long[] ranks) {
    /** The value at a rank, which counts from 1. */
    public long at(long rank) {
      int found = Arrays.binarySearch(ranks, rank);
      return valuesE6[found < 0 ? ~found : found];
    }
  }

  /**
   * How many sensors there are, and the readings of the one whose average is the lower middle one.
   */
  public record MiddleSensor(int sensors, BigInteger sumE6, long count) {}

  public Distribution distribution() {
    var all = new Tallies(COUNTED, Tallies.FEW_SLOTS);
    for (TileTallies tile : place.tiles) {
      int end = tile.first(tile.valuesAt, tile.sensorsAt, COUNTED, untilBucket);
      for (int at = tile.first(tile.valuesAt, end, COUNTED, fromBucket); at < end; at += COUNTED) {
        all.addCount(all.entry(0, tile.words[at + KEY]), Tallies.count(tile.words, at));
      }
    }
    long[] valuesE6 = new long[all.used() / COUNTED];
    Arrays.setAll(valuesE6, at -> all.words()[COUNTED * at + KEY]);
    Arrays.sort(valuesE6);
    long[] ranks = new long[valuesE6.length];
    for (int at = 0; at < ranks.length; at++) {
      ranks[at] =
          (at == 0 ? 0 : ranks[at - 1]) + Tallies.count(all.words(), all.entry(0, valuesE6[at]));
    }
    return new Distribution(valuesE6, ranks);
  }

  /** The window must have a reading. */
  public MiddleSensor middleSensor() {
    var all = new Tallies(SUMMED, Tallies.FEW_SLOTS);
    for (int index = 0; index < place.tiles.size(); index++) {
      TileTallies tile = place.tiles.get(index);
      long[] words = tile.words;
      int end = tile.first(tile.sensorsAt, tile.idsAt, SUMMED, untilBucket);
      int first = tile.first(tile.sensorsAt, end, SUMMED, fromBucket);
      int[] numbers = place.sensorNumbers(index);
      for (int at = first; at < end; at += SUMMED) {
        int entry = all.entry(0, numbers[(int) words[at + KEY]]);
        all.add(entry, words, at);
      }
    }
    int entry = SUMMED * middle(all.words(), all.used() / SUMMED);
    return new MiddleSensor(
        all.used() / SUMMED, sum(all.words(), entry), Tallies.count(all.words(), entry));
  }

  /**
   * An average is a whole number and a fraction. With counts below 2^26, two fractions differ by
   * more than a double's rounding, so the order is exact.
   */
  private static int middle(long[] words, int sensors) {
    long[] wholes = new long[sensors];
    Arrays.setAll(wholes, sensor -> floorOfAverage(words, SUMMED * sensor));
    long[] sorted = wholes.clone();
    Arrays.sort(sorted);
    int rank = (sensors - 1) / 2;
    long whole = sorted[rank];
    int[] tied = IntStream.range(0, sensors).filter(sensor -> wholes[sensor] == whole).toArray();
    IntToDoubleFunction fraction =
        sensor -> {
          long count = Tallies.count(words, SUMMED * sensor);
          return (double) (words[SUMMED * sensor + SUM_LOW] - whole * count) / count;
        };
    int lower = (int) Arrays.stream(sorted, 0, rank).filter(other -> other < whole).count();
    double wanted = Arrays.stream(tied).mapToDouble(fraction).sorted().toArray()[rank - lower];
    return Arrays.stream(tied)
        .filter(sensor -> fraction.applyAsDouble(sensor) == wanted)
        .findFirst()
        .orElseThrow();
  }

  private static long floorOfAverage(long[] words, int entry) {
    long count = Tallies.count(words, entry);
    if (words[entry + SUM_HIGH] == words[entry + SUM_LOW] >> 63) {
      return Math.floorDiv(words[entry + SUM_LOW], count);
    }
    return new BigDecimal(sum(words, entry))
        .divide(BigDecimal.valueOf(count), RoundingMode.FLOOR)
        .longValueExact();
  }

  private static BigInteger sum(long[] words, int entry) {
    return Totals.sum(words[entry + SUM_HIGH], words[entry + SUM_LOW]);
  }
}
