package io.gridfold.chaos.history;

import java.math.BigInteger;

/**
 * One window, one cell of a grid, or the digest of an export.
 *
 * @param cell {@code row * cols + col} in a grid, the number of a piece's patch, or else 0
 */
public record Part(long fromMs, long toMs, int cell, Summary summary) {
  /**
   * What a set of readings adds up to. The empty set is all zeros.
   *
   * @param fingerprint the sum of the rows' fingerprints, or 0 where a reply does not list rows
   */
  public record Summary(long count, BigInteger sumE6, long minE6, long maxE6, long fingerprint) {
    public static final Summary EMPTY = new Summary(0, BigInteger.ZERO, 0, 0, 0);

    public Summary plus(Summary other) {
      if (count == 0 || other.count == 0) {
        return count == 0 ? other : this;
      }
      return new Summary(
          count + other.count,
          sumE6.add(other.sumE6),
          Math.min(minE6, other.minE6),
          Math.max(maxE6, other.maxE6),
          fingerprint + other.fingerprint);
    }
  }
}
