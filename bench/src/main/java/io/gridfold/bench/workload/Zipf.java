package io.gridfold.bench.workload;

import java.util.Arrays;

/** Ranks from 0, where rank k is drawn in proportion to 1 / (k + 1). Immutable. */
final class Zipf {
  private final double[] cumulative;

  Zipf(int ranks) {
    cumulative = new double[ranks];
    Arrays.setAll(cumulative, k -> 1.0 / (k + 1) + (k == 0 ? 0 : cumulative[k - 1]));
  }

  /** The rank at a quantile from 0 up to, but not including, 1. */
  int rank(double quantile) {
    int found = Arrays.binarySearch(cumulative, quantile * cumulative[cumulative.length - 1]);
    return found >= 0 ? found : -found - 1;
  }
}
