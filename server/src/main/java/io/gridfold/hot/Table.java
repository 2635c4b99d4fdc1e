package io.gridfold.hot;

/**
 * Running totals in memory. Each entry has the count and the sum of the numbers of all the leaves,
 * or cells, before it, so any range of them costs two entries. Wide numbers' sums wrap, and the sum
 * of their high halves follows.
 */
final class Table {
  private static final int SUM = 4;
  private static final int HIGH_HALVES = 12;

  private Table() {}

  static int entryBytes(ValueCode code) {
    return code.isWide() ? HIGH_HALVES + Long.BYTES : HIGH_HALVES;
  }

  static int count(long entry) {
    return Memory.getInt(entry);
  }

  static long sum(long entry) {
    return Memory.getLong(entry + SUM);
  }

  static long highHalves(long entry, ValueCode code) {
    return code.isWide() ? Memory.getLong(entry + HIGH_HALVES) : 0;
  }

  /** Adds to a bucket what one entry holds beyond another. */
  static void add(long entry, long less, ValueCode code, Tally tally, int bucket) {
    tally.addSums(
        bucket,
        count(entry) - count(less),
        sum(entry) - sum(less),
        highHalves(entry, code) - highHalves(less, code));
  }

  /** Writes an entry that holds so much more than an earlier one. */
  static void put(long entry, long earlier, ValueCode code, int count, long sum, long highHalves) {
    Memory.putInt(entry, count(earlier) + count);
    Memory.putLong(entry + SUM, sum(earlier) + sum);
    if (code.isWide()) {
      Memory.putLong(entry + HIGH_HALVES, highHalves(earlier, code) + highHalves);
    }
  }
}
