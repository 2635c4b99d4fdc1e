package io.gridfold.cell;

/**
 * Those of a file's codes that some rows have, with each one's rank among them. It takes 1.5 bits
 * for each code of the file, so a small node can rewrite a large one's file in pieces. One thread
 * uses it.
 */
final class UsedCodes {
  private final long[] bits;

  /** How many are used before each word. */
  private final int[] before;

  UsedCodes(int codes) {
    bits = new long[Math.ceilDiv(codes, Long.SIZE)];
    before = new int[bits.length];
  }

  void add(int code) {
    bits[code >> 6] |= 1L << code;
  }

  /** Follows the last {@link #add}, and gives the codes in order. */
  int[] finish() {
    int count = 0;
    for (int word = 0; word < bits.length; word++) {
      before[word] = count;
      count += Long.bitCount(bits[word]);
    }
    int[] codes = new int[count];
    for (int word = 0, at = 0; word < bits.length; word++) {
      for (long left = bits[word]; left != 0; left &= left - 1) {
        codes[at++] = Long.SIZE * word + Long.numberOfTrailingZeros(left);
      }
    }
    return codes;
  }

  int rank(int code) {
    return before[code >> 6] + Long.bitCount(bits[code >> 6] & ((1L << code) - 1));
  }
}
