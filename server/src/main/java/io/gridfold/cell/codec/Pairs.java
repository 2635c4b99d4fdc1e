package io.gridfold.cell.codec;

/** Two ints in one long. A place is the pair of its longitude and latitude. */
public final class Pairs {
  private Pairs() {}

  public static long of(int high, int low) {
    return (long) high << 32 | Integer.toUnsignedLong(low);
  }

  public static int high(long pair) {
    return (int) (pair >> 32);
  }

  public static int low(long pair) {
    return (int) pair;
  }
}
