package io.gridfold.cell;

import java.util.List;

/**
 * A Bloom filter of readings, with all of a reading's bits in one word. It spares the search for
 * about 99 in 100 readings that it does not hold. That of a run never changes.
 */
public final class Filter {
  private static final int ROWS_PER_WORD = 5;

  private final long[] words;

  Filter(int rows) {
    words = new long[Math.ceilDiv(rows, ROWS_PER_WORD)];
  }

  /** Reads the whole run. */
  public static Filter of(Run run) {
    var draft = new Draft(new Sensors(false));
    draft.begin(List.of(run), run.bounds());
    draft.fill(run.rows());
    var filter = new Filter(run.rows());
    filter.add(draft, 0);
    return filter;
  }

  /** Adds a draft's rows from one on. */
  void add(Draft draft, int from) {
    for (int row = from; row < draft.size(); row++) {
      add(draft.hash(row));
    }
  }

  public long bytes() {
    return (long) Long.BYTES * words.length;
  }

  /** Keeps, at the front, the rows whose hashes may be held, and returns how many they are. */
  int keepLikely(int[] hashes, int[] rows, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[kept] = row;
      kept += mayHold(hashes[row]) ? 1 : 0;
    }
    return kept;
  }

  /** Flags the hashes that it may hold. */
  void flagLikely(int[] hashes, boolean[] flags) {
    for (int row = 0; row < hashes.length; row++) {
      flags[row] |= mayHold(hashes[row]);
    }
  }

  void add(int hash) {
    words[word(hash)] |= bits(hash);
  }

  private boolean mayHold(int hash) {
    return (bits(hash) & ~words[word(hash)]) == 0;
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
