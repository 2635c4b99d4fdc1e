package io.gridfold.kernel;

/**
 * Loops over columns in plain arrays. Marks have a bit for each row, 64 to a word, and the first is
 * that of the row at {@code from}.
 */
public interface RowKernels {
  /** Kernels that ask for padding may reach this many elements past the rows. */
  int PADDING = Kernels.VECTOR_BYTES / Integer.BYTES;

  /** Marks the fields below a limit. They need padding, and a mark past the rows is anything. */
  void markBelow(int[] fields, int from, int rows, int limit, long[] marks);

  /** The same for longs. */
  void markBelow(long[] fields, int from, int rows, long limit, long[] marks);

  /**
   * Drops the marks of whole words' rows that lie outside a rectangle, which includes its edges.
   * Says whether any is left.
   */
  boolean keepWithin(
      int[] lons,
      int[] lats,
      int from,
      int words,
      int west,
      int south,
      int east,
      int north,
      long[] marks);

  /**
   * Sets four totals of the marked values: their wrapping sum, the sum of their high halves, the
   * least and the greatest. The values need padding, and no mark may lie past the rows.
   */
  void total(long[] values, int from, int rows, long[] marks, long[] totals);

  /**
   * Adds a stride to each row's offset for each line that its field has reached. Both need padding,
   * and the lines are padded to a multiple of four with ones that no field reaches.
   */
  void stepPast(int[] fields, int rows, int[] lines, int count, int stride, int[] offsets);

  /**
   * Moves the keys that have reached a pivot, with their rows, to the end of the later ones, and
   * returns how many those now are. The others close up, {@code later} places before {@code from}.
   * A key is compared as {@code key << left >> right}, which is within 2^63 of the pivot.
   */
  int setAside(
      long[] keys,
      int[] rows,
      int from,
      int until,
      int left,
      int right,
      long pivot,
      long[] laterKeys,
      int[] laterRows,
      int later);
}
