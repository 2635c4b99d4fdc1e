package io.gridfold.breakdown;

import java.math.BigInteger;
import java.util.Arrays;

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
    var all = new ValueTallies(ValueTallies.FEW_SLOTS);
    for (TileTallies tile : place.tiles) {
      int end = tile.first(tile.valuesAt, tile.sensorsAt, all.width, untilBucket);
      int first = tile.first(tile.valuesAt, end, all.width, fromBucket);
      for (int at = first; at < end; at += all.width) {
        all.add(0, tile.words[at + ValueTallies.VALUE], Entries.count(tile.words, at));
      }
    }
    long[] valuesE6 = new long[all.size()];
    Arrays.setAll(valuesE6, at -> all.words[all.width * at + ValueTallies.VALUE]);
    Arrays.sort(valuesE6);
    long[] ranks = new long[valuesE6.length];
    for (int at = 0; at < ranks.length; at++) {
      ranks[at] = (at == 0 ? 0 : ranks[at - 1]) + all.countOf(0, valuesE6[at]);
    }
    return new Distribution(valuesE6, ranks);
  }

  /** The window must have a reading. */
  public MiddleSensor middleSensor() {
    for (TileTallies tile : place.tiles) {
      int entry = tile.first(tile.sensorsAt, tile.idsAt, SensorSums.WIDTH, fromBucket);
      if (entry < tile.idsAt
          && Entries.bucket(tile.words, entry) == fromBucket
          && SensorSums.sensor(tile.words, entry) < 0) {
        // That tile has settled the bucket.
        return middle(~SensorSums.sensor(tile.words, entry), tile.words, entry);
      }
    }
    SensorSums all = place.sensorsIn(fromBucket, untilBucket);
    return middle(all.size(), all.words, new Averages(all).middle());
  }

  private static MiddleSensor middle(int sensors, long[] words, int entry) {
    return new MiddleSensor(sensors, SensorSums.sum(words, entry), Entries.count(words, entry));
  }
}
