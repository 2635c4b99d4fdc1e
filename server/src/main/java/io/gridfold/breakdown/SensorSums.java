package io.gridfold.breakdown;

import io.gridfold.reading.Totals;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * A count and a sum for pairs of a bucket and a sensor, and perhaps the extremes and the last
 * reading. Sensors are small numbers, so nothing is hashed. One thread uses it.
 */
final class SensorSums extends Entries {
  /** The low half is the sensor. The high one is what the sum has beyond its low word. */
  private static final int SENSOR_AND_SUM_HIGH = 1;

  private static final int SUM_LOW = 2;

  static final int WIDTH = 3;

  /** The further words of an entry with its last reading. Time, place and value are its order. */
  static final int MIN = 3;

  static final int MAX = 4;
  static final int TIME = 5;
  private static final int PLACE = 6;
  static final int VALUE = 7;
  static final int TAGS = 8;

  final boolean withLast;

  /** By sensor, the entry that was last merged into. */
  private int[] latest = {};

  SensorSums(boolean withLast) {
    super(withLast ? TAGS + 1 : WIDTH);
    this.withLast = withLast;
  }

  /** It is ordered by latitude, and then by longitude. */
  static long place(int latE7, int lonE7) {
    return ((long) latE7 << Integer.SIZE) + lonE7;
  }

  int lonE7(int entry) {
    return (int) words[entry + PLACE];
  }

  int latE7(int entry) {
    return (int) ((words[entry + PLACE] - lonE7(entry)) >> Integer.SIZE);
  }

  static int sensor(long[] words, int entry) {
    return (int) words[entry + SENSOR_AND_SUM_HIGH];
  }

  static long sumLow(long[] words, int entry) {
    return words[entry + SUM_LOW];
  }

  static long sumHigh(long[] words, int entry) {
    return words[entry + SENSOR_AND_SUM_HIGH] >> Integer.SIZE;
  }

  static BigInteger sum(long[] words, int entry) {
    return Totals.sum(sumHigh(words, entry), sumLow(words, entry));
  }

  /** Whether a number, which is 0 or was once an entry, now is that of a pair. */
  boolean isOf(int entry, int bucket, int sensor) {
    return entry < used && sensor(words, entry) == sensor && bucket(words, entry) == bucket;
  }

  int make(int bucket, int sensor) {
    return append(bucket, Integer.toUnsignedLong(sensor));
  }

  void setSensor(int entry, int sensor) {
    words[entry + SENSOR_AND_SUM_HIGH] =
        sumHigh(words, entry) << Integer.SIZE | Integer.toUnsignedLong(sensor);
  }

  void add(int entry, long valueE6) {
    add(entry, 1, valueE6 >> 63, valueE6);
  }

  /** It comes before the same rows are added. */
  void offerExtremes(int entry, long minE6, long maxE6) {
    boolean first = count(words, entry) == 0;
    words[entry + MIN] = first ? minE6 : Math.min(minE6, words[entry + MIN]);
    words[entry + MAX] = first ? maxE6 : Math.max(maxE6, words[entry + MAX]);
  }

  /** So does this. */
  void offerLast(int entry, long timeMillis, long place, long valueE6, long tags) {
    int sign = count(words, entry) == 0 ? 1 : Long.compare(timeMillis, words[entry + TIME]);
    sign = sign != 0 ? sign : Long.compare(place, words[entry + PLACE]);
    if (sign > 0 || (sign == 0 && valueE6 > words[entry + VALUE])) {
      words[entry + TIME] = timeMillis;
      words[entry + PLACE] = place;
      words[entry + VALUE] = valueE6;
      words[entry + TAGS] = tags;
    }
  }

  private void add(int entry, long count, long high, long low) {
    long before = words[entry + SUM_LOW];
    long after = before + low;
    words[entry] += count;
    words[entry + SUM_LOW] = after;
    words[entry + SENSOR_AND_SUM_HIGH] +=
        (high + (((before & low) | ((before | low) & ~after)) >>> 63)) << Integer.SIZE;
  }

  /** Adds an entry among other words to a pair. All of one bucket must come before the next. */
  void merge(int bucket, int sensor, long[] others, int other) {
    if (sensor >= latest.length) {
      latest = Arrays.copyOf(latest, sensor + 1 + sensor / 2);
    }
    if (!isOf(latest[sensor], bucket, sensor)) {
      latest[sensor] = make(bucket, sensor);
    }
    int entry = latest[sensor];
    if (withLast) {
      offerExtremes(entry, others[other + MIN], others[other + MAX]);
      offerLast(
          entry,
          others[other + TIME],
          others[other + PLACE],
          others[other + VALUE],
          others[other + TAGS]);
    }
    add(entry, count(others, other), sumHigh(others, other), sumLow(others, other));
  }

  /**
   * <b>Settles</b> some buckets: each keeps only its middle sensor's entry, with the complement of
   * its number of sensors in that one's place. The entries must be distinct and in order of bucket.
   * Says whether any other entry is left.
   */
  boolean settle(IntPredicate buckets) {
    boolean othersLeft = false;
    int kept = 0;
    for (int from = 0, until = 0; from < used; from = until) {
      while (until < used && bucket(words, until) == bucket(words, from)) {
        until += width;
      }
      if (buckets.test(bucket(words, from))) {
        System.arraycopy(words, new Averages(this, from, until).middle(), words, kept, width);
        setSensor(kept, ~((until - from) / width));
        kept += width;
      } else {
        System.arraycopy(words, from, words, kept, until - from);
        kept += until - from;
        othersLeft = true;
      }
    }
    Arrays.fill(words, kept, used, 0);
    used = kept;
    return othersLeft;
  }

  void clear() {
    Arrays.fill(words, 0, used, 0);
    used = 0;
  }
}
