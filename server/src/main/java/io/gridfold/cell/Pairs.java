package io.gridfold.cell;

/** Two ints in one long. A place is the pair of its longitude and latitude. */
final class Pairs {
  private Pairs() {}

  static long of(int high, int low) {
    return (long) high << 32 | Integer.toUnsignedLong(low);
  }

  static int high(long pair) {
    return (int) (pair >> 32);
  }

  static int low(long pair) {
    return (int) pair;
  }
}
