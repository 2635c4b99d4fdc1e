package io.gridfold.kernel;

/**
 * Loops over bit-sliced columns of unsigned numbers. Rows come in strips of 64. Plane {@code b}
 * holds bit {@code b} of every row, one word for each strip, so word {@code b * strips + s} belongs
 * to strip {@code s}. One vector instruction then compares or adds one bit of 512 rows, with no
 * unpacking, whatever the column's width.
 *
 * <p>A mask has one bit for each row. Every array needs {@link #PADDING} spare words at its end, in
 * which a kernel that writes a mask may leave anything.
 */
public interface PlaneKernels {
  int PADDING = Kernels.VECTOR_BYTES / Long.BYTES;

  /**
   * Transposes each strip's square bit matrices, which lie side by side in its first so many
   * planes: 16, 32 or 64.
   */
  void transpose(long[] planes, int strips, int side);

  /** Gives each row its number, of 32 bits at most, plus a base. */
  void unpack(long[] planes, int strips, int bits, int base, int[] numbers);

  /** Sets a mask to the rows whose number is below a limit, which fits the bits. */
  void markBelow(long[] planes, int strips, int bits, long limit, long[] mask);

  /** Keeps the rows with one number, which fits the bits. */
  void keepEqual(long[] planes, int strips, int bits, long number, long[] mask);

  /** The masked rows' sum of the number in some planes, 48 at most. The mask's padding is 0. */
  long sum(long[] planes, int strips, int fromBit, int untilBit, long[] mask);

  /**
   * The largest or the smallest number of the masked rows, of which there is at least one. It has
   * 63 bits at most, and the mask's padding is 0.
   */
  long extreme(long[] planes, int strips, int bits, long[] mask, boolean largest);

  /**
   * The sum of so many words, each with its high half folded down and times its weight. It may
   * clear the padding after them.
   */
  long weigh(long[] words, int count, long[] weights);
}
