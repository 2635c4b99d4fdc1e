package io.gridfold.bench.run;

/**
 * Finds the highest rate that passes, to within a twentieth. It strides up or down from the first
 * rate, further each time, until one rate passes and one fails, and then bisects.
 */
final class Search {
  /** A search for a query rate gives up this far below the usual one. */
  static final int MOST_FALL = 16;

  private static final double CLOSE_ENOUGH = 1.05;
  private static final double FIRST_STRIDE = 1.2;

  private final double leastRate;
  private double rate;
  private double stride = FIRST_STRIDE;
  private double passed;
  private double failed = Double.POSITIVE_INFINITY;

  /** It tries nothing below {@code leastRate}. */
  Search(double firstRate, double leastRate) {
    if (!(leastRate > 0)) {
      throw new IllegalArgumentException("a search needs a first rate above 0, not " + firstRate);
    }
    this.rate = Math.max(firstRate, leastRate);
    this.leastRate = leastRate;
  }

  /** The rate to try next. */
  double rate() {
    return rate;
  }

  void record(double tried, boolean passes) {
    if (passes) {
      passed = Math.max(passed, tried);
    } else {
      failed = Math.min(failed, tried);
    }
    if (Double.isInfinite(failed)) {
      rate = passed * stride;
    } else {
      rate = passed == 0 ? Math.max(failed / stride, leastRate) : Math.sqrt(passed * failed);
    }
    stride = Math.min(stride * stride, 2);
  }

  boolean done() {
    return failed <= passed * CLOSE_ENOUGH || failed <= leastRate;
  }
}
