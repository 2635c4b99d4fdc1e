package io.gridfold.hot;

/**
 * A slab's totals before one bin. For each leaf, and one past the last, it has the count and the
 * sum of all earlier leaves in all earlier bins, and for wide values the sum of their high halves.
 */
record Table(byte[] chunk, int address, int entryBytes) {
  private static final int SUM = Integer.BYTES;
  private static final int HIGH_HALVES = SUM + Long.BYTES;

  static int entryBytes(ValueCode code) {
    return code.isWide() ? HIGH_HALVES + Long.BYTES : HIGH_HALVES;
  }

  int addressOf(int leaf) {
    return address + entryBytes * leaf;
  }

  int count(int leaf) {
    return Memory.getInt(chunk, Memory.offset(addressOf(leaf)));
  }

  long sum(int leaf) {
    return Memory.getLong(chunk, Memory.offset(addressOf(leaf)) + SUM);
  }

  long highHalves(int leaf) {
    return entryBytes == HIGH_HALVES
        ? 0
        : Memory.getLong(chunk, Memory.offset(addressOf(leaf)) + HIGH_HALVES);
  }

  /** A leaf's rows in the earlier bins. */
  int rank(int leaf) {
    return count(leaf + 1) - count(leaf);
  }

  void put(int leaf, int count, long sum, long highHalves) {
    int at = Memory.offset(addressOf(leaf));
    Memory.putInt(chunk, at, count);
    Memory.putLong(chunk, at + SUM, sum);
    if (entryBytes > HIGH_HALVES) {
      Memory.putLong(chunk, at + HIGH_HALVES, highHalves);
    }
  }
}
