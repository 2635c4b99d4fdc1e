package io.gridfold.hot;

import io.gridfold.reading.Totals;

/** A slab's values are {@code baseE6 + stepE6 * number}, for signed numbers of so many bytes. */
record ValueCode(long baseE6, long stepE6, int bytes) {
  static final ValueCode PLAIN = new ValueCode(0, 1, Long.BYTES);
  static final long WIDEST_STEP_E6 = 1_000_000;

  /**
   * The narrowest code for these values and a range of others, with as much room again. Its step is
   * a power of ten that divides the given one.
   */
  static ValueCode covering(long[] valuesE6, int count, long minE6, long maxE6, long stepE6) {
    long min = minE6;
    long max = maxE6;
    long step = stepE6;
    for (int row = 0; row < count; row++) {
      min = Math.min(min, valuesE6[row]);
      max = Math.max(max, valuesE6[row]);
      while (valuesE6[row] % step != 0) {
        step /= 10;
      }
    }
    long steps = (max - min) / step;
    return steps > Integer.MAX_VALUE
        ? PLAIN
        : new ValueCode(
            (min / step + steps / 2) * step,
            step,
            steps > Short.MAX_VALUE ? Integer.BYTES : Short.BYTES);
  }

  /** Turns values into their numbers, and says whether every one has one. If not, all are lost. */
  boolean encode(long[] valuesE6, int count) {
    int spare = Long.SIZE - Byte.SIZE * bytes;
    long misfits = 0;
    for (int row = 0; row < count; row++) {
      long number = ((valuesE6[row] - baseE6) / stepE6) << spare >> spare;
      misfits |= decode(number) ^ valuesE6[row];
      valuesE6[row] = number;
    }
    return misfits == 0;
  }

  long decode(long number) {
    return baseE6 + stepE6 * number;
  }

  long greatestNumber() {
    return Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * bytes);
  }

  /** The least number whose value is not below one. */
  long numberFrom(long valueE6) {
    return Math.ceilDiv(valueE6 - baseE6, stepE6);
  }

  /** The greatest number whose value is not above one. */
  long numberTo(long valueE6) {
    return Math.floorDiv(valueE6 - baseE6, stepE6);
  }

  boolean isWide() {
    return bytes == Long.BYTES;
  }

  /**
   * Adds totals of numbers. The sum of wide ones has wrapped, and comes with their high halves'.
   */
  void addTo(Totals totals, int bucket, long count, long sum, long highHalves, long min, long max) {
    // The sum is that of two products, each of 128 bits.
    long factor = isWide() ? 1L << 32 : baseE6;
    long times = isWide() ? highHalves : count;
    long rest = isWide() ? sum - (highHalves << 32) : sum;
    long first = factor * times;
    long low = first + stepE6 * rest;
    long high =
        Math.multiplyHigh(factor, times)
            + Math.multiplyHigh(stepE6, rest)
            + (Long.compareUnsigned(low, first) < 0 ? 1 : 0);
    totals.add(bucket, count, high, low, decode(min), decode(max));
  }
}
