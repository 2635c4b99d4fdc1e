package io.gridfold.bench.workload;

import java.util.Arrays;

/** Ranks from 0, where rank k is drawn in proportion to 1 / (k + 1). Immutable. */
public final class Zipf {
  private final double[] cumulative;

  public Zipf(int ranks) {
    cumulative = new double[ranks];
    Arrays.setAll(cumulative, k -> 1.0 / (k + 1) + (k == 0 ? 0 : cumulative[k - 1]));
  }

  /** How many of {@code total} things fall to the ranks below this one. */
  public long below(int rank, long total) {
    return rank == 0
        ? 0
        : Math.round(cumulative[rank - 1] / cumulative[cumulative.length - 1] * (double) total);
  }

  /** The rank at a quantile from 0 up to, but not including, 1. */
  int rank(double quantile) {
    int found = Arrays.binarySearch(cumulative, quantile * cumulative[cumulative.length - 1]);
    return found >= 0 ? found : -found - 1;
  }
}
