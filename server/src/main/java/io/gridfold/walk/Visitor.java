package io.gridfold.walk;

/**
 * One kind of question. A walk gives it each row that counts exactly once for each place that holds
 * the row, either in a cell or in a chunk. It must leave the marks as they are. One thread uses it.
 */
public interface Visitor {
  /** The set of {@link Column}s that it reads. */
  int columns();

  /** Takes all the rows of a cell without reading them, or returns false to be given the rows. */
  default boolean takeWhole(Cell cell, int bucket) {
    return false;
  }

  /** The same for a cell in which only the rows that meet some conditions count. */
  default boolean takeMatching(Cell cell, RowFilter conditions, int bucket) {
    return false;
  }

  /** Hears that what it has read of a chunk, for all that chunk's buckets, no longer holds. */
  default void beginChunk() {}

  /** Takes the marked rows, of which there is one at least, into one bucket. */
  void takeMarked(RowChunk chunk, long[] marks, int bucket);

  /** Takes each marked row into the bucket that lies its own offset beyond the first. */
  void takeEach(RowChunk chunk, long[] marks, int firstBucket, int[] offsets);

  /**
   * Hears of cells that were taken whole, rows that were read, and rows that are in no cell yet.
   */
  default void addWork(long cells, long scanned, long buffered) {}
}
