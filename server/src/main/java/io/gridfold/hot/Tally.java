package io.gridfold.hot;

/** The count, sum and extremes of some numbers in one {@link ValueCode}. One thread fills it. */
final class Tally {
  long count;

  /** It wraps around only for numbers of 64 bits. */
  long sum;

  /** The sum of such numbers' high 32 bits. */
  long highHalves;

  long min = Long.MAX_VALUE;
  long max = Long.MIN_VALUE;

  Tally clear() {
    count = 0;
    sum = 0;
    highHalves = 0;
    min = Long.MAX_VALUE;
    max = Long.MIN_VALUE;
    return this;
  }

  void add(long moreRows, long moreSum, long moreHighHalves) {
    count += moreRows;
    sum += moreSum;
    highHalves += moreHighHalves;
  }

  void offer(long least, long most) {
    min = Math.min(min, least);
    max = Math.max(max, most);
  }

  boolean isBeatenBy(long least, long most) {
    return least < min || most > max;
  }
}
