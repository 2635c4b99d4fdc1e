package io.gridfold.input.row;

/** What {@code missing=} makes of a value that is absent, empty or null. */
public enum Missing {
  /** The row is bad. */
  FAIL,
  /** The row gives that dataset no reading. */
  SKIP,
  ZERO;

  /** Ends the fault of such a row. */
  public static final String ADVICE = "; if some rows lack it, give missing=skip or missing=zero";

  /** Stands for such a value. No reading has it. */
  static final long VALUE_E6 = Long.MIN_VALUE;
}
