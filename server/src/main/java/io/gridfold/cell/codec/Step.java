package io.gridfold.cell.codec;

/**
 * A divisor that divides its multiples by one shift and one multiplication: by the inverse of its
 * odd part, modulo 2 to the 64th.
 */
public record Step(long size, int shift, long inverse) {
  public static final Step ONE = of(1);

  private static Step of(long size) {
    int shift = Long.numberOfTrailingZeros(size);
    long odd = size >>> shift;
    long inverse = odd;
    for (int goodBits = 3; goodBits < Long.SIZE; goodBits *= 2) {
      inverse *= 2 - odd * inverse;
    }
    return new Step(size, shift, inverse);
  }

  /** The largest step in which the numbers count up from their minimum. */
  public static Step common(long[] numbers, int count, long min, long max) {
    Step step = of(Math.max(1, max - min));
    long mostSteps = 1;
    for (int i = 0; i < count && step.size > 1; i++) {
      long distance = numbers[i] - min;
      long steps = step.divide(distance);
      if (Long.compareUnsigned(steps, mostSteps) > 0 || steps * step.size != distance) {
        step = of(gcd(step.size, distance));
        mostSteps = (max - min) / step.size;
      }
    }
    return step;
  }

  public long divide(long multiple) {
    return (multiple >>> shift) * inverse;
  }

  private static long gcd(long a, long b) {
    return b == 0 ? a : gcd(b, a % b);
  }
}
