package io.gridfold.hot.stored;

import java.util.Arrays;

/**
 * Numbers an open slab's sensors as its part files first name them. So a part holds only the ids
 * that it uses and that no earlier part has, and the ids of a cell's sensors lie together. One
 * thread uses it at a time.
 */
final class PartNumbering {
  /** For each code of the {@code SensorIds}, one more than its code in the files, or 0. */
  private volatile int[] inFiles = {};

  /** Any thread may call it. */
  long bytes() {
    return (long) Integer.BYTES * inFiles.length;
  }

  /** Begins the part after those that have so many ids, and forgets any later one that failed. */
  SlabDraft.Numbering begin(int sensors, int savedCodes, long hashBefore) {
    int[] known = Arrays.copyOf(inFiles, Math.max(inFiles.length, sensors));
    for (int i = 0; i < known.length; i++) {
      known[i] = known[i] > savedCodes ? 0 : known[i];
    }
    inFiles = known;
    return new OfPart(known, savedCodes, hashBefore);
  }

  /** The numbering of one part. */
  static final class OfPart implements SlabDraft.Numbering {
    private final int[] known;
    private final int[] added;
    private final int savedCodes;
    private final long hashBefore;
    private int end;

    private OfPart(int[] known, int savedCodes, long hashBefore) {
      this.known = known;
      this.savedCodes = savedCodes;
      this.hashBefore = hashBefore;
      added = new int[known.length - savedCodes];
      end = savedCodes;
    }

    /** Turns codes that {@link SlabAccess} gave into the file's. */
    void renumber(int[] codes, int count) {

      for (int i = 0; i < count; i++) {
        int code = codes[i];
        if (known[~code] == 0) {
          added[end - savedCodes] = code;
          known[~code] = ++end;
        }
        codes[i] = known[~code] - 1;
      }
    }

    @Override
    public int firstCode() {
      return savedCodes;
    }

    @Override
    public int endCode() {
      return end;
    }

    @Override
    public int mostCodes() {
      return known.length;
    }

    @Override
    public int inSource(int code) {
      return added[code - savedCodes];
    }

    @Override
    public long hashBefore() {
      return hashBefore;
    }

    @Override
    public long hashAfter(long digest) {
      return 31 * hashBefore + digest;
    }
  }
}
