package io.gridfold.cell;

import io.gridfold.reading.Box;
import java.util.stream.IntStream;

/**
 * A Bloom filter of readings, with all of a reading's bits in one word. It spares the search for
 * about 99 in 100 readings that it does not hold. That of a run never changes. Words are first read
 * in a short loop of their own, so that their cache misses overlap.
 */
public final class BloomFilter {
  private static final int ROWS_PER_WORD = 5;

  private final long[] words;

  /** In a {@code Sieve}, the times of the rows that were added to it. */
  long fromMillis = Box.FOREVER;

  long untilMillis;

  public BloomFilter(int rows) {
    words = new long[Math.ceilDiv(rows, ROWS_PER_WORD)];
  }

  public static BloomFilter of(int rows, RowHashes all) {
    var filter = new BloomFilter(rows);
    boolean[] flags = new boolean[Math.min(rows, RunShape.MAX_LEAF_ROWS)];
    int[] inOrder = IntStream.range(0, flags.length).toArray();
    all.forEachBatch((hashes, _, count) -> filter.addAndFlag(hashes, inOrder, count, flags));
    return filter;
  }

  public static long bytesFor(int rows) {
    return (long) Long.BYTES * Math.ceilDiv(rows, ROWS_PER_WORD);
  }

  public long bytes() {
    return (long) Long.BYTES * words.length;
  }

  /** Keeps, at the front, the rows whose hashes may be held, and returns how many they are. */
  public int keepLikely(int[] hashes, int[] rows, int count) {
    long[] seen = Scratch.get().filterWords;
    int kept = 0;
    for (int from = 0; from < count; from += seen.length) {
      int some = Math.min(seen.length, count - from);
      for (int i = 0; i < some; i++) {
        seen[i] = words[word(hashes[rows[from + i]])];
      }
      for (int i = 0; i < some; i++) {
        int row = rows[from + i];
        if (mayHold(seen[i], hashes[row])) {
          rows[kept++] = row;
        }
      }
    }
    return kept;
  }

  /**
   * Adds the hashes of so many rows in order, and flags each that it may have held before its turn.
   */
  public void addAndFlag(int[] hashes, int[] rows, int count, boolean[] flags) {
    long[] seen = Scratch.get().filterWords;
    for (int from = 0; from < count; from += seen.length) {
      int some = Math.min(seen.length, count - from);
      for (int i = 0; i < some; i++) {
        seen[i] = words[word(hashes[rows[from + i]])];
      }
      for (int i = 0; i < some; i++) {
        int row = rows[from + i];
        int word = word(hashes[row]);
        long bits = bits(hashes[row]);
        if ((bits & ~words[word]) == 0) {
          flags[row] = true;
        }
        words[word] |= bits;
      }
    }
  }

  /** The word that tells whether it {@link #mayHold} a hash. */
  public long wordOf(int hash) {
    return words[word(hash)];
  }

  public static boolean mayHold(long word, int hash) {
    return (bits(hash) & ~word) == 0;
  }

  private int word(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * words.length) >>> 32);
  }

  private static long bits(int hash) {
    long mixed = hash * 0xD1342543DE82EF95L;
    return 1L << (mixed >>> 58)
        | 1L << (mixed >>> 52)
        | 1L << (mixed >>> 46)
        | 1L << (mixed >>> 40)
        | 1L << (mixed >>> 34);
  }
}
