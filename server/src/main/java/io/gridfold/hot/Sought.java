package io.gridfold.hot;

/**
 * A question as one slab sees it.
 *
 * @param least the least number whose value counts, which the slab's code can hold
 * @param most the greatest. It is below {@code least} if no value of the slab counts
 */
record Sought(Slab slab, HotQuestion question, long least, long most) {
  /** Beyond every value, and near enough that a difference from one does not overflow. */
  private static final long FAR_E6 = 1L << 61;

  static Sought in(Slab slab, HotQuestion question) {
    ValueCode code = slab.code;
    long minE6 = Math.clamp(question.minE6, -FAR_E6, FAR_E6);
    long maxE6 = Math.clamp(question.maxE6, -FAR_E6, FAR_E6);
    long widest = widest(code);
    return new Sought(
        slab,
        question,
        Math.max(~widest, Math.ceilDiv(minE6 - code.baseE6(), code.stepE6())),
        Math.min(widest, Math.floorDiv(maxE6 - code.baseE6(), code.stepE6())));
  }

  private static long widest(ValueCode code) {
    return Math.min(FAR_E6 - 1, Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * code.bytes()));
  }

  boolean isEmpty() {
    return least > most;
  }

  boolean isNarrowed() {
    return least > ~widest(slab.code) || most < widest(slab.code);
  }

  boolean takes(long number) {
    return number >= least && number <= most;
  }

  /** Adds those of a range of a column's numbers that count, once the waiting scans have run. */
  void scan(long numbers, int from, int until, int bucket, SearchScratch scratch) {
    if (!slab.code.isWide()) {
      scratch.scans.rowsBetween(numbers, from, until, (int) least, (int) most, bucket);
      return;
    }
    for (int row = from; row < until; row++) {
      long number = Memory.get(numbers, Long.BYTES, row);
      if (takes(number)) {
        scratch.tally.addRow(bucket, number);
      }
    }
    scratch.scans.rows += until - from;
  }

  /** Whether each of a cell's rows counts, so that its own totals serve. */
  boolean takesAllOf(int cell) {
    return !isNarrowed()
        || (~slab.extremes.ofCell(cell, Tally.LEAST) >= least
            && slab.extremes.ofCell(cell, Tally.GREATEST) <= most);
  }

  boolean takesNoneOf(int cell) {
    return ~slab.extremes.ofCell(cell, Tally.LEAST) > most
        || slab.extremes.ofCell(cell, Tally.GREATEST) < least;
  }
}
