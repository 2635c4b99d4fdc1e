package io.gridfold.kernel;

import static io.gridfold.kernel.Species.INTS;
import static io.gridfold.kernel.Species.LONGS;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** The vector form, which takes a strip in each lane. */
final class VectorPlaneKernels implements PlaneKernels {
  private static final int[] LANE_BITS = IntStream.range(0, 16).map(lane -> 1 << lane).toArray();

  @Override
  public void transpose(long[] planes, int strips, int side) {
    for (int step = side >> 1; step > 0; step >>= 1) {
      for (int i = 0; i < side; i += 2 * step) {
        swapBits(planes, i * strips, step * strips, step);
      }
    }
  }

  private static void swapBits(long[] words, int from, int count, int step) {
    long low = ScalarPlaneKernels.LOW_HALVES[Integer.numberOfTrailingZeros(step)];
    int at = from;
    for (; at + LONGS.length() <= from + count; at += LONGS.length()) {
      LongVector first = LongVector.fromArray(LONGS, words, at);
      LongVector second = LongVector.fromArray(LONGS, words, at + count);
      LongVector swapped =
          first.lanewise(VectorOperators.LSHR, step).lanewise(VectorOperators.XOR, second).and(low);
      first
          .lanewise(VectorOperators.XOR, swapped.lanewise(VectorOperators.LSHL, step))
          .intoArray(words, at);
      second.lanewise(VectorOperators.XOR, swapped).intoArray(words, at + count);
    }
    ScalarPlaneKernels.swapBits(words, at, from + count, count, step, low);
  }

  @Override
  public void unpack(long[] planes, int strips, int bits, int base, int[] numbers) {
    IntVector laneBits = IntVector.fromArray(INTS, LANE_BITS, 0);
    for (int strip = 0; strip < strips; strip++) {
      for (int row = 0; row < 64; row += 2 * INTS.length()) {
        IntVector first = IntVector.zero(INTS);
        IntVector second = IntVector.zero(INTS);
        for (int bit = bits - 1; bit >= 0; bit--) {
          IntVector plane = IntVector.broadcast(INTS, (int) (planes[bit * strips + strip] >>> row));
          first = first.add(first).add(plane.and(laneBits).min(1));
          second =
              second
                  .add(second)
                  .add(plane.lanewise(VectorOperators.LSHR, INTS.length()).and(laneBits).min(1));
        }
        first.add(base).intoArray(numbers, 64 * strip + row);
        second.add(base).intoArray(numbers, 64 * strip + row + INTS.length());
      }
    }
  }

  @Override
  public void markBelow(long[] planes, int strips, int bits, long limit, long[] mask) {
    for (int strip = 0; strip < strips; strip += LONGS.length()) {
      LongVector reached = LongVector.broadcast(LONGS, -1);
      for (int bit = 0; bit < bits; bit++) {
        // The carry of a subtraction, which is the majority of three bits.
        LongVector ones = LongVector.fromArray(LONGS, planes, bit * strips + strip);
        reached = ones.and(reached).or(ones.or(reached).and(((limit >>> bit) & 1) - 1));
      }
      reached.not().intoArray(mask, strip);
    }
  }

  @Override
  public void keepEqual(long[] planes, int strips, int bits, long number, long[] mask) {
    for (int strip = 0; strip < strips; strip += LONGS.length()) {
      LongVector kept = LongVector.fromArray(LONGS, mask, strip);
      for (int bit = 0; bit < bits; bit++) {
        LongVector ones = LongVector.fromArray(LONGS, planes, bit * strips + strip);
        kept = kept.and(ones.lanewise(VectorOperators.XOR, ((number >>> bit) & 1) - 1));
      }
      kept.intoArray(mask, strip);
    }
  }

  @Override
  public long sum(long[] planes, int strips, int fromBit, int untilBit, long[] mask) {
    long sum = 0;
    for (int strip = 0; strip < strips; strip += LONGS.length()) {
      LongVector rows = LongVector.fromArray(LONGS, mask, strip);
      LongVector sums = LongVector.zero(LONGS);
      for (int bit = untilBit - 1; bit >= fromBit; bit--) {
        LongVector plane = LongVector.fromArray(LONGS, planes, bit * strips + strip);
        sums = sums.add(sums).add(plane.and(rows).lanewise(VectorOperators.BIT_COUNT));
      }
      sum += sums.reduceLanes(VectorOperators.ADD);
    }
    return sum;
  }

  @Override
  public long extreme(long[] planes, int strips, int bits, long[] mask, boolean largest) {
    long flip = largest ? 0 : -1;
    LongVector greatest = LongVector.zero(LONGS);
    for (int strip = 0; strip < strips; strip += LONGS.length()) {
      LongVector rows = LongVector.fromArray(LONGS, mask, strip);
      LongVector numbers = LongVector.zero(LONGS);
      for (int bit = bits - 1; bit >= 0; bit--) {
        LongVector plane = LongVector.fromArray(LONGS, planes, bit * strips + strip);
        LongVector ones = rows.and(plane.lanewise(VectorOperators.XOR, flip));
        VectorMask<Long> any = ones.compare(VectorOperators.NE, 0);
        rows = rows.blend(ones, any);
        numbers = numbers.blend(numbers.or(1L << bit), any);
      }
      greatest = greatest.max(numbers);
    }
    // AVX2 cannot reduce longs to an extreme, and the stand-in for that allocates.
    for (long step = 1; step < LONGS.length(); step *= 2) {
      LongVector others =
          LongVector.fromArray(LONGS, Species.LONG_LANES, 0).lanewise(VectorOperators.XOR, step);
      greatest = greatest.max(others.selectFrom(greatest));
    }
    long best = greatest.lane(0);
    return largest ? best : best ^ ((1L << bits) - 1);
  }

  @Override
  public long weigh(long[] words, int count, long[] weights) {
    LongVector sums = LongVector.zero(LONGS);
    sums.intoArray(words, count);
    for (int at = 0; at < count; at += LONGS.length()) {
      LongVector some = LongVector.fromArray(LONGS, words, at);
      some = some.lanewise(VectorOperators.XOR, some.lanewise(VectorOperators.LSHR, 32));
      sums = sums.add(some.mul(LongVector.fromArray(LONGS, weights, at)));
    }
    return sums.reduceLanes(VectorOperators.ADD);
  }
}
