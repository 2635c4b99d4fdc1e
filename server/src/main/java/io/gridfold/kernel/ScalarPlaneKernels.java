package io.gridfold.kernel;

/** The scalar form, which takes a strip at a time. */
final class ScalarPlaneKernels implements PlaneKernels {
  /** For each step of a transposition, the bits that stay in the first word of a pair. */
  static final long[] LOW_HALVES = {
    0x5555555555555555L, 0x3333333333333333L, 0x0F0F0F0F0F0F0F0FL,
    0x00FF00FF00FF00FFL, 0x0000FFFF0000FFFFL, 0x00000000FFFFFFFFL
  };

  @Override
  public void transpose(long[] planes, int strips, int side) {
    for (int step = side >> 1; step > 0; step >>= 1) {
      long low = LOW_HALVES[Integer.numberOfTrailingZeros(step)];
      int count = step * strips;
      for (int from = 0; from < side * strips; from += 2 * count) {
        swapBits(planes, from, from + count, count, step, low);
      }
    }
  }

  /** One step of a transposition, between some words and those a distance after them. */
  static void swapBits(long[] words, int from, int until, int distance, int step, long low) {
    for (int at = from; at < until; at++) {
      long first = words[at];
      long second = words[at + distance];
      long swapped = ((first >>> step) ^ second) & low;
      words[at] = first ^ (swapped << step);
      words[at + distance] = second ^ swapped;
    }
  }

  /** Eight rows at a time, in four words of two numbers each. */
  @Override
  public void unpack(long[] planes, int strips, int bits, int base, int[] numbers) {
    long both = 1L << 32 | 1;
    for (int strip = 0; strip < strips; strip++) {
      for (int row = 0; row < 32; row += 4) {
        long first = 0;
        long second = 0;
        long third = 0;
        long fourth = 0;
        for (int at = (bits - 1) * strips + strip; at >= 0; at -= strips) {
          long plane = planes[at] >>> row;
          first += first + (plane & both);
          second += second + (plane >>> 1 & both);
          third += third + (plane >>> 2 & both);
          fourth += fourth + (plane >>> 3 & both);
        }
        int at = 64 * strip + row;
        setPair(numbers, at, base, first);
        setPair(numbers, at + 1, base, second);
        setPair(numbers, at + 2, base, third);
        setPair(numbers, at + 3, base, fourth);
      }
    }
  }

  private static void setPair(int[] numbers, int at, int base, long pair) {
    numbers[at] = base + (int) pair;
    numbers[at + 32] = base + (int) (pair >>> 32);
  }

  @Override
  public void markBelow(long[] planes, int strips, int bits, long limit, long[] mask) {
    for (int strip = 0; strip < strips; strip++) {
      long reached = -1;
      long rest = limit;
      for (int at = strip; at < bits * strips; at += strips, rest >>>= 1) {
        // The carry of a subtraction, which is the majority of three bits.
        long ones = planes[at];
        reached = (ones & reached) | ((ones | reached) & ((rest & 1) - 1));
      }
      mask[strip] = ~reached;
    }
  }

  @Override
  public void keepEqual(long[] planes, int strips, int bits, long number, long[] mask) {
    for (int strip = 0; strip < strips; strip++) {
      long kept = mask[strip];
      for (int bit = 0; bit < bits && kept != 0; bit++) {
        kept &= planes[bit * strips + strip] ^ (((number >>> bit) & 1) - 1);
      }
      mask[strip] = kept;
    }
  }

  @Override
  public long sum(long[] planes, int strips, int fromBit, int untilBit, long[] mask) {
    long sum = 0;
    for (int strip = 0; strip < strips; strip++) {
      long rows = mask[strip];
      long ofStrip = 0;
      for (int bit = untilBit - 1; bit >= fromBit && rows != 0; bit--) {
        ofStrip += ofStrip + Long.bitCount(planes[bit * strips + strip] & rows);
      }
      sum += ofStrip;
    }
    return sum;
  }

  @Override
  public long extreme(long[] planes, int strips, int bits, long[] mask, boolean largest) {
    long flip = largest ? 0 : -1;
    long best = 0;
    for (int strip = 0; strip < strips; strip++) {
      long rows = mask[strip];
      long number = 0;
      for (int at = (bits - 1) * strips + strip; at >= 0 && rows != 0; at -= strips) {
        long ones = rows & (planes[at] ^ flip);
        long any = (ones | -ones) >> 63;
        rows = ones | (rows & ~any);
        number += number - any;
      }
      best = Math.max(best, number);
    }
    return largest ? best : best ^ ((1L << bits) - 1);
  }

  @Override
  public long weigh(long[] words, int count, long[] weights) {
    long sum = 0;
    for (int at = 0; at < count; at++) {
      long word = words[at];
      sum += (word ^ (word >>> 32)) * weights[at];
    }
    return sum;
  }
}
