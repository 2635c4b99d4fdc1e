package io.gridfold.bench.workload;

import java.math.BigDecimal;

/**
 * What the cars report. No value is negative, and all are below 2,000.
 *
 * @param decimals from 0 to 6, all of which vary
 * @param rising false for speeds. True for a level that gains 1 a minute from midnight UTC and 1 a
 *     kilometre along each axis of a city's streets, so that a box's extremes lie on its edges
 */
public record Values(int decimals, boolean rising) {
  public static final Values SPEEDS = new Values(1, false);

  private static final int[] UNIT_E6 = {1_000_000, 100_000, 10_000, 1_000, 100, 10, 1};
  private static final int TENTH_E6 = 100_000;
  private static final int DAY_MILLIS = 86_400_000;
  private static final int REACH_METRES = 200_000;

  public Values {
    if (decimals < 0 || decimals > 6) {
      throw new IllegalArgumentException("values have 0 to 6 decimals, not " + decimals);
    }
  }

  /** The step between two values, in millionths. */
  public int unitE6() {
    return UNIT_E6[decimals];
  }

  /** The value at (x, y) metres in a city. A car that stands has a speed of exactly 0. */
  int valueE6(int speedTenths, long timeMillis, double x, double y, long noise) {
    if (!rising && (decimals == 1 || speedTenths == 0)) {
      return speedTenths * TENTH_E6;
    }
    long level =
        rising
            ? timeMillis % DAY_MILLIS * 50 / 3 + (long) ((x + y + REACH_METRES) * 1_000)
            : (long) speedTenths * TENTH_E6;
    int exact = (int) level + Hash.bits(Hash.mix(noise), 0, 30) % TENTH_E6;
    return exact - exact % unitE6();
  }

  @Override
  public String toString() {
    return (rising ? "rising values" : "speeds")
        + " in steps of "
        + BigDecimal.valueOf(1, decimals);
  }
}
