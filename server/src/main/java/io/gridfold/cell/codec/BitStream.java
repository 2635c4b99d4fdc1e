package io.gridfold.cell.codec;

/** Bits in a block, from the lowest of each word, and positive numbers in Elias gamma code. */
public final class BitStream {
  private BitStream() {}

  /** The block must have zeros there, and a word to spare. */
  public static void put(long bits, long[] block, int at) {
    block[at >>> 6] |= bits << at;
    block[(at >>> 6) + 1] |= bits >>> 1 >>> ~at;
  }

  /** The next 64. */
  public static long get(long[] block, int at) {
    return block[at >>> 6] >>> at | block[(at >>> 6) + 1] << 1 << ~at;
  }

  public static long gamma(int number) {
    int zeros = Planes.bits(number) - 1;
    return ((long) number ^ (1L << zeros)) << (zeros + 1) | 1L << zeros;
  }

  public static int gammaBits(int number) {
    return 2 * Planes.bits(number) - 1;
  }

  /** The number with which these bits begin. */
  public static int ofGamma(long bits) {
    int zeros = Long.numberOfTrailingZeros(bits);
    return (int) (1L << zeros | (bits >>> (zeros + 1) & ((1L << zeros) - 1)));
  }
}
