package io.gridfold.hot;

/**
 * The cache lines that a search is about to read. Java has no prefetch instruction, but loads in a
 * loop with no other branch overlap just as well, and then cost a twentieth of a miss each. One
 * thread uses it.
 */
final class Lines {
  private static final int CAPACITY = 2_048;

  /** Takes what was read only to warm the cache, so that the compiler keeps the reads. */
  long seen;

  private final int[] firsts = new int[CAPACITY];
  private final int[] others = new int[CAPACITY];
  private int firstCount;
  private int otherCount;

  /** Names the lines of some rows of a column. Lines past its capacity are left out. */
  void want(int column, int bytes, int fromRow, int untilRow) {
    int first = Memory.line(column + bytes * fromRow);
    int until =
        Math.min(column + bytes * untilRow, first + Memory.LINE_BYTES * (CAPACITY - otherCount));
    want(first);
    for (int line = first + Memory.LINE_BYTES; line < until; line += Memory.LINE_BYTES) {
      others[otherCount++] = line;
    }
  }

  void want(int address) {
    firsts[firstCount] = address;
    firstCount = Math.min(firstCount + 1, CAPACITY - 1);
  }

  /** Each run's first line goes first, so that the walks of the page tables overlap too. */
  void fetch(Memory memory) {
    seen += touch(memory.chunks(), firsts, firstCount) + touch(memory.chunks(), others, otherCount);
    firstCount = 0;
    otherCount = 0;
  }

  private static long touch(byte[][] chunks, int[] addresses, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += Memory.chunk(chunks, addresses[i])[Memory.offset(addresses[i])];
    }
    return sum;
  }
}
