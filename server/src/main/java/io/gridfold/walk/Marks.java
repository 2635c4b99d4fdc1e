package io.gridfold.walk;

/** A bit for each of a chunk's rows, 64 to a word. Those after the last row in its word are 0. */
public final class Marks {
  /** Nobody changes it. */
  static final long[] NONE = create();

  private Marks() {}

  /** Marks for any chunk. */
  public static long[] create() {
    return new long[words(RowChunk.MOST_ROWS)];
  }

  public static int words(int rows) {
    return (rows + Long.SIZE - 1) >>> 6;
  }

  public static boolean has(long[] marks, int row) {
    return (marks[row >>> 6] >>> row & 1) != 0;
  }

  /** Marks the rows from one of the first 64 on. There is one row at least. */
  static void set(int from, int rows, long[] marks) {
    int last = words(rows) - 1;
    for (int word = 0; word < last; word++) {
      marks[word] = -1;
    }
    marks[last] = -1L >>> -rows;
    marks[0] &= -1L << from;
  }

  /** Marks the first so many rows, which may be fewer than none or more than all. */
  public static void setFirst(int count, int rows, long[] marks) {
    for (int row = 0; row < rows; row += Long.SIZE) {
      long left = (long) count - row;
      marks[row >>> 6] = (~(-1L << left) | (63 - left) >> 63) & -left >> 63;
    }
  }

  public static int count(long[] marks, int rows) {
    int count = 0;
    for (int word = 0; word < words(rows); word++) {
      count += Long.bitCount(marks[word]);
    }
    return count;
  }

  /** The first marked row, or the number of rows if there is none. */
  public static int first(long[] marks, int rows) {
    for (int word = 0; word < words(rows); word++) {
      if (marks[word] != 0) {
        return Long.SIZE * word + Long.numberOfTrailingZeros(marks[word]);
      }
    }
    return rows;
  }

  /** The row after the last marked one, or 0 if there is none. */
  public static int end(long[] marks, int rows) {
    for (int word = words(rows) - 1; word >= 0; word--) {
      if (marks[word] != 0) {
        return Long.SIZE * (word + 1) - Long.numberOfLeadingZeros(marks[word]);
      }
    }
    return 0;
  }

  static boolean any(long[] marks, int rows) {
    long any = 0;
    for (int word = 0; word < words(rows); word++) {
      any |= marks[word];
    }
    return any != 0;
  }

  static void copy(long[] from, int rows, long[] to) {
    System.arraycopy(from, 0, to, 0, words(rows));
  }

  /** Marks the rows that two others mark and a third does not. Returns whether there is any. */
  static boolean combine(long[] one, long[] other, long[] unwanted, int rows, long[] marks) {
    // Many chunks have one word, and a loop is slow to begin.
    long any = one[0] & other[0] & ~unwanted[0];
    marks[0] = any;
    for (int word = 1; word < words(rows); word++) {
      marks[word] = one[word] & other[word] & ~unwanted[word];
      any |= marks[word];
    }
    return any != 0;
  }
}
