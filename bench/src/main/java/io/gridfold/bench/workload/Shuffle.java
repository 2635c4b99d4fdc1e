package io.gridfold.bench.workload;

/**
 * An order of the numbers below some count, for each key. It can be read in both directions at any
 * place in a few nanoseconds, and needs no memory. Each step is one to one on the numbers below the
 * next power of two, and is repeated until its result is below the count.
 */
final class Shuffle {
  private static final int ODD = 0x9e3779b1;

  /** Times {@link #ODD} it is 1, modulo any power of two up to 2^32. */
  private static final int INVERSE = 0x0e8b2f51;

  private static final int ROUNDS = 3;
  private static final int KEY_BITS_A_ROUND = 16;

  private Shuffle() {}

  /** The number that stands at a place. */
  static int numberAt(int place, int count, long key) {
    int bits = bits(count);
    int mask = (int) ((1L << bits) - 1);
    int x = place;
    do {
      for (int round = 0; round < ROUNDS; round++) {
        x = fold((x + part(key, round)) * ODD & mask, bits);
      }
    } while (x >= count);
    return x;
  }

  /** The place at which a number stands. */
  static int placeOf(int number, int count, long key) {
    int bits = bits(count);
    int mask = (int) ((1L << bits) - 1);
    int x = number;
    do {
      for (int round = ROUNDS - 1; round >= 0; round--) {
        x = (fold(x, bits) * INVERSE - part(key, round)) & mask;
      }
    } while (x >= count);
    return x;
  }

  private static int bits(int count) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(count - 1);
  }

  private static int part(long key, int round) {
    return (int) (key >>> (KEY_BITS_A_ROUND * round));
  }

  /** Mixes the upper half into the lower. Doing it twice undoes it. */
  private static int fold(int x, int bits) {
    return x ^ (x >>> ((bits + 1) / 2));
  }
}
