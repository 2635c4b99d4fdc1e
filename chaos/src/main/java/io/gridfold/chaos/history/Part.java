package io.gridfold.chaos.history;

import java.math.BigInteger;

/**
 * One window, one cell of a grid, or the digest of an export.
 *
 * @param cell {@code row * cols + col} in a grid, else 0
 */
public record Part(long fromMs, long toMs, int cell, Summary summary) {
  /**
   * What a set of readings adds up to. The empty set is all zeros.
   *
   * @param fingerprint the sum of the rows' fingerprints, or 0 where a reply does not list rows
   */
  public record Summary(long count, BigInteger sumE6, long minE6, long maxE6, long fingerprint) {
    public static final Summary EMPTY = new Summary(0, BigInteger.ZERO, 0, 0, 0);
  }
}
