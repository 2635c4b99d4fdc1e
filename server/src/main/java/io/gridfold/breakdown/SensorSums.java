package io.gridfold.breakdown;

import io.gridfold.reading.Totals;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * A count and a sum for pairs of a bucket and a sensor. Sensors are small numbers, so nothing is
 * hashed. One thread uses it.
 */
final class SensorSums extends Entries {
  /** The low half is the sensor. The high one is what the sum has beyond its low word. */
  private static final int SENSOR_AND_SUM_HIGH = 1;

  private static final int SUM_LOW = 2;
  static final int WIDTH = 3;

  /** By sensor, the entry that was last merged into. */
  private int[] latest = {};

  SensorSums() {
    super(WIDTH);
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
    add(latest[sensor], count(others, other), sumHigh(others, other), sumLow(others, other));
  }

  void clear() {
    Arrays.fill(words, 0, used, 0);
    used = 0;
  }
}
