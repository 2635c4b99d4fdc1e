package io.gridfold.bench.run;

/**
 * Finds the highest rate that passes, to within a tenth. It doubles or halves the first rate until
 * one passes and one fails, and then bisects.
 */
final class Search {
  private static final double CLOSE_ENOUGH = 1.1;
  private static final int MOST_HALVINGS = 4;

  private final double leastRate;
  private double rate;
  private double passed;
  private double failed = Double.POSITIVE_INFINITY;

  Search(double firstRate) {
    if (firstRate <= 0) {
      throw new IllegalArgumentException("a search needs a first rate above 0, not " + firstRate);
    }
    rate = firstRate;
    leastRate = firstRate / (1 << MOST_HALVINGS);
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
    rate = Double.isInfinite(failed) ? 2 * passed : (passed + failed) / 2;
  }

  boolean done() {
    return failed <= passed * CLOSE_ENOUGH || rate < leastRate;
  }
}
