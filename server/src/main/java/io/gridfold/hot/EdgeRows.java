package io.gridfold.hot;

import static io.gridfold.hot.RowScans.INTS;
import static io.gridfold.hot.RowScans.LANES;
import static io.gridfold.hot.RowScans.SHORTS;

import io.gridfold.region.Extent;
import io.gridfold.region.Points;
import io.gridfold.region.Region;
import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** Some rows on the edges of regions, unpacked for their tests. One thread uses it at a time. */
final class EdgeRows {
  private static final int MOST_ROWS = 2_048;
  private static final int[] LANE_BITS = IntStream.range(0, LANES).map(lane -> 1 << lane).toArray();

  private final Tally tally;
  private final Points points = new Points(MOST_ROWS);
  private final int[] numbers = new int[MOST_ROWS];
  private final long[] wanted = new long[MOST_ROWS / Long.SIZE];
  private final long[] held = new long[wanted.length];
  private int strips;

  /** The rank or row that stands first in the arrays. */
  private int first;

  /** Where the first row's number is, if numbers are too wide to unpack, and otherwise 0. */
  private long wideNumbers;

  EdgeRows(Tally tally) {
    this.tally = tally;
  }

  /** Takes the first of a range of a leaf's ranks, and returns the rank after them. */
  int open(Slab slab, int leaf, int from, int end, Lines lines) {
    // Whole vectors from here stay within the columns' room.
    first = from & -LANES;
    int until = Math.min(end, first + MOST_ROWS);
    Stripes stripes = slab.stripes;
    int lonBytes = Stripes.bytes(stripes.lonOrigin(leaf));
    int latBytes = Stripes.bytes(stripes.latOrigin(leaf));
    int numberBytes = slab.code.bytes();
    long lons = stripes.lons(leaf) + (long) lonBytes * first;
    long lats = stripes.lats(leaf) + (long) latBytes * first;
    long values = stripes.numbers(leaf) + (long) numberBytes * first;
    int rows = until - first;
    lines.want(lons, lons + (long) lonBytes * rows);
    lines.want(values, values + (long) numberBytes * rows);
    lines.want(lats, lats + (long) latBytes * rows);
    lines.fetch();
    unpack(lons, lonBytes, stripes.lonOrigin(leaf), rows, points.lonsE7);
    unpack(lats, latBytes, stripes.latOrigin(leaf), rows, points.latsE7);
    wideNumbers = slab.code.isWide() ? values : 0;
    if (wideNumbers == 0) {
      unpack(values, numberBytes, 0, rows, numbers);
    }
    want(from - first, rows);
    return until;
  }

  /**
   * Takes the positions of the first of a range of a head's rows, and returns the row after them.
   */
  int open(Columns rows, int from, int end) {
    int count = Math.min(end - from, MOST_ROWS);
    System.arraycopy(rows.lons, from, points.lonsE7, 0, count);
    System.arraycopy(rows.lats, from, points.latsE7, 0, count);
    first = from;
    want(0, count);
    return from + count;
  }

  private static void unpack(long column, int bytes, int origin, int rows, int[] into) {
    if (bytes == Short.BYTES) {
      for (int row = 0; row < rows; row += LANES) {
        var shorts =
            ShortVector.fromMemorySegment(SHORTS, Memory.ALL, column + 2L * row, Memory.ORDER);
        ((IntVector) shorts.convertShape(VectorOperators.S2I, INTS, 0))
            .add(origin)
            .intoArray(into, row);
      }
    } else {
      for (int row = 0; row < rows; row += LANES) {
        IntVector.fromMemorySegment(INTS, Memory.ALL, column + 4L * row, Memory.ORDER)
            .add(origin)
            .intoArray(into, row);
      }
    }
  }

  private void want(int from, int until) {
    points.setRows(until);
    strips = Math.ceilDiv(until, Long.SIZE);
    Arrays.fill(wanted, 0, strips, -1);
    wanted[0] <<= from;
    wanted[strips - 1] &= -1L >>> -until;
  }

  void keepWithin(Extent box) {
    box.keep(points, wanted);
  }

  /** Leaves out those of a leaf's rows whose values do not count. */
  void keepValues(Sought sought) {
    for (int row = 0; row < Long.SIZE * strips; row += LANES) {
      long others = wideNumbers == 0 ? narrowOthers(sought, row) : wideOthers(sought, row);
      wanted[row >> 6] &= ~(others << row);
    }
  }

  private long narrowOthers(Sought sought, int row) {
    IntVector some = IntVector.fromArray(INTS, numbers, row);
    return some.lt((int) sought.least())
        .or(some.compare(VectorOperators.GT, (int) sought.most()))
        .toLong();
  }

  private long wideOthers(Sought sought, int row) {
    long others = 0;
    for (int lane = 0; lane < LANES; lane++) {
      boolean isWanted = ((wanted[row >> 6] >>> (row + lane)) & 1) != 0;
      if (isWanted && !sought.takes(Memory.get(wideNumbers, Long.BYTES, row + lane))) {
        others |= 1L << lane;
      }
    }
    return others;
  }

  /** Finds the rows that a region holds. They all lie within some bounds. */
  void test(Region region, Extent bounds) {
    System.arraycopy(wanted, 0, held, 0, strips);
    region.keep(bounds, points, held);
  }

  boolean isHeld(int row) {
    return (held[(row - first) >> 6] >>> (row - first) & 1) != 0;
  }

  /** Adds the numbers of the held rows in a range of a leaf's ranks. */
  void addHeld(int from, int until, int bucket) {
    if (wideNumbers == 0 && from < until) {
      addNarrow(from - first, until - first, bucket);
      return;
    }
    for (int row = from; row < until; row++) {
      if (isHeld(row)) {
        tally.addRow(bucket, Memory.get(wideNumbers, Long.BYTES, row - first));
      }
    }
  }

  private void addNarrow(int from, int until, int bucket) {
    IntVector laneBits = IntVector.fromArray(INTS, LANE_BITS, 0);
    IntVector sums = IntVector.zero(INTS);
    IntVector highs = sums;
    IntVector mins = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector maxes = IntVector.broadcast(INTS, Integer.MIN_VALUE);
    int count = 0;
    for (int row = from & -LANES; row < until; row += LANES) {
      int lanes = (int) (held[row >> 6] >>> row) & (-1 << Math.max(0, from - row));
      lanes &= (1 << Math.min(LANES, until - row)) - 1;
      count += Integer.bitCount(lanes);
      VectorMask<Integer> in = laneBits.and(lanes).compare(VectorOperators.NE, 0);
      IntVector some = IntVector.fromArray(INTS, numbers, row);
      sums = sums.add(some, in);
      highs = highs.add(some.lanewise(VectorOperators.ASHR, Short.SIZE), in);
      mins = mins.lanewise(VectorOperators.MIN, some, in);
      maxes = maxes.lanewise(VectorOperators.MAX, some, in);
    }
    tally.addHalves(
        bucket,
        count,
        sums.reduceLanes(VectorOperators.ADD),
        highs.reduceLanes(VectorOperators.ADD),
        mins.reduceLanes(VectorOperators.MIN),
        maxes.reduceLanes(VectorOperators.MAX));
  }
}
