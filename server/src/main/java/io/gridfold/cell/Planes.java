package io.gridfold.cell;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Bit-sliced columns of unsigned numbers. Rows come in strips of 64. Plane {@code b} holds bit
 * {@code b} of every row, one word for each strip, so word {@code b * strips + s} belongs to strip
 * {@code s}. One vector instruction then compares or adds one bit of 512 rows, with no unpacking,
 * whatever the column's width.
 *
 * <p>A mask has one bit for each row. Every array needs {@link #PADDING} spare words at its end.
 *
 * <p>No method takes or returns a vector. The compiler does not always inline one, and then puts
 * each vector on the heap.
 */
final class Planes {
  static final VectorSpecies<Long> WORDS = LongVector.SPECIES_PREFERRED;
  static final int PADDING = WORDS.length();

  private static final VectorSpecies<Integer> INTS =
      IntVector.SPECIES_PREFERRED.length() > 16
          ? IntVector.SPECIES_512
          : IntVector.SPECIES_PREFERRED;
  private static final int[] LANE_BITS = IntStream.range(0, 16).map(lane -> 1 << lane).toArray();
  private static final long[] STRIP_STARTS =
      LongStream.range(0, strips(RunShape.MAX_LEAF_ROWS) + PADDING)
          .map(strip -> 64 * strip)
          .toArray();
  private static final long[] LOW_HALVES = {
    0x5555555555555555L, 0x3333333333333333L, 0x0F0F0F0F0F0F0F0FL,
    0x00FF00FF00FF00FFL, 0x0000FFFF0000FFFFL, 0x00000000FFFFFFFFL
  };

  private Planes() {}

  static int strips(int rows) {
    return (rows + 63) >>> 6;
  }

  static int bits(long largest) {
    return Long.SIZE - Long.numberOfLeadingZeros(largest);
  }

  /**
   * Slices whole strips of numbers into planes. All strips' bit matrices are transposed at once, in
   * a spare array as long as the numbers.
   */
  static void pack(long[] numbers, int strips, int bits, long[] spare, long[] planes) {
    int side = side(bits);
    for (int strip = 0, at = 0; strip < strips; strip++, at += 64) {
      for (int i = at; i < at + side; i++) {
        long folded = numbers[i];
        if (side < 64) {
          folded |= numbers[i + 32] << 32;
        }
        if (side < 32) {
          folded |= numbers[i + 16] << 16 | numbers[i + 48] << 48;
        }
        spare[(i - at) * strips + strip] = folded;
      }
    }
    for (int step = side >> 1; step > 0; step >>= 1) {
      for (int i = 0; i < side; i += 2 * step) {
        swapBits(spare, i * strips, step * strips, step);
      }
    }
    System.arraycopy(spare, 0, planes, 0, bits * strips);
  }

  /** One step of a transposition, between so many words and as many that follow them. */
  private static void swapBits(long[] words, int from, int count, int step) {
    long low = LOW_HALVES[Integer.numberOfTrailingZeros(step)];
    int at = from;
    for (; at + WORDS.length() <= from + count; at += WORDS.length()) {
      LongVector first = LongVector.fromArray(WORDS, words, at);
      LongVector second = LongVector.fromArray(WORDS, words, at + count);
      LongVector swapped =
          first.lanewise(VectorOperators.LSHR, step).lanewise(VectorOperators.XOR, second).and(low);
      first
          .lanewise(VectorOperators.XOR, swapped.lanewise(VectorOperators.LSHL, step))
          .intoArray(words, at);
      second.lanewise(VectorOperators.XOR, swapped).intoArray(words, at + count);
    }
    for (; at < from + count; at++) {
      swapBits(words, at, at + count, step, low);
    }
  }

  private static void swapBits(long[] words, int first, int second, int step, long low) {
    long swapped = ((words[first] >>> step) ^ words[second]) & low;
    words[first] ^= swapped << step;
    words[second] ^= swapped;
  }

  /** The inverse of {@link #pack}. */
  static void unpack(long[] planes, int strips, int bits, long[] numbers) {
    int side = side(bits);
    long ones = -1L >>> (64 - side);
    for (int strip = 0, at = 0; strip < strips; strip++, at += 64) {
      for (int bit = 0; bit < side; bit++) {
        numbers[at + bit] = bit < bits ? planes[bit * strips + strip] : 0;
      }
      transpose(numbers, at, side);
      for (int shift = 64 - side; shift >= 0; shift -= side) {
        for (int i = 0; i < side; i++) {
          numbers[at + shift + i] = (numbers[at + i] >>> shift) & ones;
        }
      }
    }
  }

  /** As {@link #unpack}, for numbers of 32 bits at most, to each of which it adds a base. */
  static void unpack(long[] planes, int strips, int bits, int base, int[] numbers) {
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

  private static int side(int bits) {
    return bits <= 16 ? 16 : bits <= 32 ? 32 : 64;
  }

  /** Transposes the square bit matrices that lie side by side in these words. */
  private static void transpose(long[] words, int at, int side) {
    for (int step = side >> 1; step > 0; step >>= 1) {
      long low = LOW_HALVES[Integer.numberOfTrailingZeros(step)];
      for (int i = 0; i < side; i = (i + step + 1) & ~step) {
        swapBits(words, at + i, at + i + step, step, low);
      }
    }
  }

  /** One row's number. */
  static long get(long[] planes, int strips, int bits, int row) {
    long number = 0;
    for (int bit = 0; bit < bits; bit++) {
      number |= ((planes[bit * strips + (row >>> 6)] >>> row) & 1) << bit;
    }
    return number;
  }

  /** Sets a mask to the first so many rows. */
  static void first(int rows, int strips, long[] mask) {
    for (int strip = 0; strip < strips; strip += WORDS.length()) {
      LongVector wanted = LongVector.fromArray(WORDS, STRIP_STARTS, strip).neg().add(rows).max(0);
      LongVector ones = LongVector.broadcast(WORDS, -1);
      ones.lanewise(VectorOperators.LSHL, wanted)
          .not()
          .blend(ones, wanted.compare(VectorOperators.GE, 64))
          .intoArray(mask, strip);
    }
  }

  /** Sets a mask to the rows whose number is below a limit, which fits the bits. */
  static void markBelow(long[] planes, int strips, int bits, long limit, long[] mask) {
    for (int strip = 0; strip < strips; strip += WORDS.length()) {
      LongVector reached = LongVector.broadcast(WORDS, -1);
      for (int bit = 0; bit < bits; bit++) {
        // The carry of a subtraction, which is the majority of three bits.
        LongVector ones = LongVector.fromArray(WORDS, planes, bit * strips + strip);
        reached = ones.and(reached).or(ones.or(reached).and(((limit >>> bit) & 1) - 1));
      }
      reached.not().intoArray(mask, strip);
    }
  }

  /** Keeps the rows with one number, which fits the bits. */
  static void keepEqual(long[] planes, int strips, int bits, long number, long[] mask) {
    for (int strip = 0; strip < strips; strip += WORDS.length()) {
      LongVector kept = LongVector.fromArray(WORDS, mask, strip);
      for (int bit = 0; bit < bits; bit++) {
        LongVector ones = LongVector.fromArray(WORDS, planes, bit * strips + strip);
        kept = kept.and(ones.lanewise(VectorOperators.XOR, ((number >>> bit) & 1) - 1));
      }
      kept.intoArray(mask, strip);
    }
  }

  /** The masked rows' sum of the number in some planes, 48 at most. */
  static long sum(long[] planes, int strips, int fromBit, int untilBit, long[] mask) {
    long sum = 0;
    for (int strip = 0; strip < strips; strip += WORDS.length()) {
      LongVector rows = LongVector.fromArray(WORDS, mask, strip);
      LongVector sums = LongVector.zero(WORDS);
      for (int bit = untilBit - 1; bit >= fromBit; bit--) {
        LongVector plane = LongVector.fromArray(WORDS, planes, bit * strips + strip);
        sums = sums.add(sums).add(plane.and(rows).lanewise(VectorOperators.BIT_COUNT));
      }
      sum += sums.reduceLanes(VectorOperators.ADD);
    }
    return sum;
  }

  /** The largest or the smallest number of the masked rows, of which there is at least one. */
  static long extreme(long[] planes, int strips, int bits, long[] mask, boolean largest) {
    long flip = largest ? 0 : -1;
    long best = 0;
    for (int strip = 0; strip < strips; strip += WORDS.length()) {
      LongVector rows = LongVector.fromArray(WORDS, mask, strip);
      LongVector numbers = LongVector.zero(WORDS);
      for (int bit = bits - 1; bit >= 0; bit--) {
        LongVector plane = LongVector.fromArray(WORDS, planes, bit * strips + strip);
        LongVector ones = rows.and(plane.lanewise(VectorOperators.XOR, flip));
        VectorMask<Long> any = ones.compare(VectorOperators.NE, 0);
        rows = rows.blend(ones, any);
        numbers = numbers.blend(numbers.or(1L << bit), any);
      }
      best = Math.max(best, numbers.reduceLanes(VectorOperators.MAX));
    }
    return largest ? best : best ^ ((1L << bits) - 1);
  }
}
