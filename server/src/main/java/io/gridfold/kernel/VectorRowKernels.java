package io.gridfold.kernel;

import static io.gridfold.kernel.Species.INTS;
import static io.gridfold.kernel.Species.LONGS;

import java.util.stream.LongStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The vector form, which takes a row in each lane. */
final class VectorRowKernels implements RowKernels {
  /** As many lanes as there are of longs. */
  private static final VectorSpecies<Integer> ROWS =
      VectorSpecies.of(int.class, VectorShape.forBitSize(LONGS.vectorBitSize() / 2));

  /** Processors with narrower vectors lack {@code compress}, and Java's stand-in is very slow. */
  private static final boolean COMPRESSES = LONGS.vectorBitSize() >= 256;

  /** With this bit flipped on both sides, a signed comparison is an unsigned one. */
  private static final int SIGN = Integer.MIN_VALUE;

  /** Each row's bit in its word of marks. */
  private static final long[] BITS = LongStream.range(0, Long.SIZE).map(row -> 1L << row).toArray();

  @Override
  public void markBelow(int[] fields, int from, int rows, int limit, long[] marks) {
    long word = 0;
    for (int row = 0; row < rows; row += INTS.length()) {
      long below = IntVector.fromArray(INTS, fields, from + row).lt(limit).toLong();
      word = (word & ~(-1L << row)) | below << row;
      marks[row >>> 6] = word;
    }
  }

  @Override
  public void markBelow(long[] fields, int from, int rows, long limit, long[] marks) {
    long word = 0;
    for (int row = 0; row < rows; row += LONGS.length()) {
      long below = LongVector.fromArray(LONGS, fields, from + row).lt(limit).toLong();
      word = (word & ~(-1L << row)) | below << row;
      marks[row >>> 6] = word;
    }
  }

  @Override
  public boolean keepWithin(
      int[] lons,
      int[] lats,
      int from,
      int words,
      int west,
      int south,
      int east,
      int north,
      long[] marks) {
    IntVector wests = IntVector.broadcast(INTS, west ^ SIGN);
    IntVector souths = IntVector.broadcast(INTS, south ^ SIGN);
    IntVector widths = IntVector.broadcast(INTS, (east - west) ^ SIGN);
    IntVector heights = IntVector.broadcast(INTS, (north - south) ^ SIGN);
    long all = west <= east && south <= north ? -1 : 0;
    long left = 0;
    for (int word = 0; word < words; word++) {
      long outside = 0;
      for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
        IntVector lon = IntVector.fromArray(INTS, lons, from + Long.SIZE * word + lane);
        IntVector lat = IntVector.fromArray(INTS, lats, from + Long.SIZE * word + lane);
        outside |= widths.lt(lon.sub(wests)).or(heights.lt(lat.sub(souths))).toLong() << lane;
      }
      marks[word] &= all & ~outside;
      left |= marks[word];
    }
    return left != 0;
  }

  /** It reads each word's rows up to its last mark, since a small region holds few of a tail's. */
  @Override
  public void total(long[] values, int from, int rows, long[] marks, long[] totals) {
    LongVector none = LongVector.zero(LONGS);
    LongVector most = LongVector.broadcast(LONGS, Long.MAX_VALUE);
    LongVector least = LongVector.broadcast(LONGS, Long.MIN_VALUE);
    LongVector sums = none;
    LongVector highs = none;
    LongVector mins = most;
    LongVector maxes = least;
    for (int first = 0; first < rows; first += Long.SIZE) {
      LongVector word = LongVector.broadcast(LONGS, marks[first >>> 6]);
      int end = Long.SIZE - Long.numberOfLeadingZeros(marks[first >>> 6]);
      for (int lane = 0; lane < end; lane += LONGS.length()) {
        VectorMask<Long> out = word.and(LongVector.fromArray(LONGS, BITS, lane)).eq(none);
        LongVector value = LongVector.fromArray(LONGS, values, from + first + lane);
        LongVector taken = value.blend(none, out);
        sums = sums.add(taken);
        highs = highs.add(taken.lanewise(VectorOperators.ASHR, 32));
        mins = mins.min(value.blend(most, out));
        maxes = maxes.max(value.blend(least, out));
      }
    }
    // AVX2 cannot reduce longs to an extreme, and the stand-in for that allocates.
    for (long step = 1; step < LONGS.length(); step *= 2) {
      LongVector others =
          LongVector.fromArray(LONGS, Species.LONG_LANES, 0).lanewise(VectorOperators.XOR, step);
      mins = mins.min(others.selectFrom(mins));
      maxes = maxes.max(others.selectFrom(maxes));
    }
    totals[0] = sums.reduceLanes(VectorOperators.ADD);
    totals[1] = highs.reduceLanes(VectorOperators.ADD);
    totals[2] = mins.lane(0);
    totals[3] = maxes.lane(0);
  }

  @Override
  public void stepPast(int[] fields, int rows, int[] lines, int count, int stride, int[] offsets) {
    IntVector step = IntVector.broadcast(INTS, stride);
    for (int i = 0; i < count; i += 4) {
      IntVector first = IntVector.broadcast(INTS, lines[i]);
      IntVector second = IntVector.broadcast(INTS, lines[i + 1]);
      IntVector third = IntVector.broadcast(INTS, lines[i + 2]);
      IntVector fourth = IntVector.broadcast(INTS, lines[i + 3]);
      for (int row = 0; row < rows; row += INTS.length()) {
        IntVector field = IntVector.fromArray(INTS, fields, row);
        IntVector.fromArray(INTS, offsets, row)
            .add(step, field.compare(VectorOperators.GE, first))
            .add(step, field.compare(VectorOperators.GE, second))
            .add(step, field.compare(VectorOperators.GE, third))
            .add(step, field.compare(VectorOperators.GE, fourth))
            .intoArray(offsets, row);
      }
    }
  }

  @Override
  public int setAside(
      long[] keys,
      int[] rows,
      int from,
      int until,
      int left,
      int right,
      long pivot,
      long[] laterKeys,
      int[] laterRows,
      int later) {
    int i = from;
    for (; COMPRESSES && i <= until - LONGS.length(); i += LONGS.length()) {
      LongVector someKeys = LongVector.fromArray(LONGS, keys, i);
      IntVector someRows = IntVector.fromArray(ROWS, rows, i);
      VectorMask<Long> late =
          someKeys
              .lanewise(VectorOperators.LSHL, left)
              .lanewise(VectorOperators.ASHR, right)
              .compare(VectorOperators.GE, pivot);
      VectorMask<Integer> lateRows = late.cast(ROWS);
      someKeys.compress(late.not()).intoArray(keys, i - later);
      someRows.compress(lateRows.not()).intoArray(rows, i - later);
      someKeys.compress(late).intoArray(laterKeys, later);
      someRows.compress(lateRows).intoArray(laterRows, later);
      later += late.trueCount();
    }
    return ScalarRowKernels.setEachAside(
        keys, rows, i, until, left, right, pivot, laterKeys, laterRows, later);
  }
}
