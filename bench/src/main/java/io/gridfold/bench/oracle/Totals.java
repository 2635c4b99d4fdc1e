package io.gridfold.bench.oracle;

/** The count, sum, minimum and maximum of some speeds, in tenths. */
public record Totals(long count, long sumTenths, long minTenths, long maxTenths) {
  public static final Totals EMPTY = new Totals(0, 0, Long.MAX_VALUE, Long.MIN_VALUE);

  public Totals plus(Totals other) {
    return new Totals(
        count + other.count,
        sumTenths + other.sumTenths,
        Math.min(minTenths, other.minTenths),
        Math.max(maxTenths, other.maxTenths));
  }

  /** Whether more readings could turn these totals into {@code whole}. No speed is negative. */
  boolean within(Totals whole) {
    return count <= whole.count
        && sumTenths <= whole.sumTenths
        && minTenths >= whole.minTenths
        && maxTenths <= whole.maxTenths;
  }
}
