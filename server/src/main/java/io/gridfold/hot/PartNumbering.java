package io.gridfold.hot;

/**
 * Numbers an open slab's sensors as its part files first name them. So a part holds only the ids
 * that it uses and that no earlier part has, and the ids of a cell's sensors lie together. One
 * thread uses it at a time.
 */
final class PartNumbering {
  /** For each code of the {@link UnsavedIds}, one more than its code in the files, or 0. */
  private volatile int[] inFiles = {};

  /** The code of the first of those. */
  private int firstCode;

  /** Any thread may call it. */
  long bytes() {
    return (long) Integer.BYTES * inFiles.length;
  }

  /** Begins the part after those that have so many ids, and forgets any later one that failed. */
  SlabDraft.Numbering begin(UnsavedIds ids, int savedCodes, long hashBefore) {
    int[] known = new int[ids.size()];
    int gone = ids.firstCode() - firstCode;
    for (int i = 0; i < Math.min(known.length, inFiles.length - gone); i++) {
      known[i] = inFiles[gone + i] > savedCodes ? 0 : inFiles[gone + i];
    }
    firstCode = ids.firstCode();
    inFiles = known;
    int[] added = new int[known.length];
    return new SlabDraft.Numbering() {
      private int end = savedCodes;

      @Override
      public int inFile(int code) {
        if (known[~code - firstCode] == 0) {
          added[end - savedCodes] = code;
          known[~code - firstCode] = ++end;
        }
        return known[~code - firstCode] - 1;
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
    };
  }
}
