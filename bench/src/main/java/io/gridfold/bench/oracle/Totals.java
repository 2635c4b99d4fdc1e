package io.gridfold.bench.oracle;

/** The count, sum, minimum and maximum of some values, in millionths. */
public record Totals(long count, long sumE6, long minE6, long maxE6) {
  public static final Totals EMPTY = new Totals(0, 0, Long.MAX_VALUE, Long.MIN_VALUE);

  public Totals plus(Totals other) {
    if (other.count == 0) {
      return this;
    }
    return new Totals(
        count + other.count,
        sumE6 + other.sumE6,
        Math.min(minE6, other.minE6),
        Math.max(maxE6, other.maxE6));
  }

  /** Whether more readings could turn these totals into {@code whole}. No value is negative. */
  boolean within(Totals whole) {
    return count <= whole.count
        && sumE6 <= whole.sumE6
        && minE6 >= whole.minE6
        && maxE6 <= whole.maxE6;
  }
}
