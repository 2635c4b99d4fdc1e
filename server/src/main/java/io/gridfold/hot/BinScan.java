package io.gridfold.hot;

import static io.gridfold.hot.RowScans.INTS;
import static io.gridfold.hot.RowScans.LANES;
import static io.gridfold.hot.RowScans.SHORTS;

import io.gridfold.region.Extent;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Adds up those of a cell's rows in a bin whose strips lie inside a place. A row in the very strip
 * of an edge is in doubt, and all of its leaf is left out. One thread uses it at a time.
 */
final class BinScan {
  private final Tally tally;
  private ValueCode code = ValueCode.PLAIN;
  private long words;
  private long numbers;

  /** The strips of the place's edges. One beyond the frame's is an edge that misses the cell. */
  private int west;

  private int east;
  private int south;
  private int north;

  BinScan(Tally tally) {
    this.tally = tally;
  }

  void beginCell(Slab slab, int cell, Extent place, int axes) {
    code = slab.code;
    long lons = slab.splits.frame(cell, 0);
    long lats = slab.splits.frame(cell, 1);
    west = (axes & Bounds.WEST) == 0 ? -1 : Frame.strip(lons, place.west());
    east = (axes & Bounds.EAST) == 0 ? Frame.STRIPS : Frame.strip(lons, place.east());
    south = (axes & Bounds.SOUTH) == 0 ? -1 : Frame.strip(lats, place.south());
    north = (axes & Bounds.NORTH) == 0 ? Frame.STRIPS : Frame.strip(lats, place.north());
  }

  /** Leaves out some leaves, and the doubtful ones too, which it returns. */
  long add(Bins bins, int bin, int from, int until, long leftOut, int bucket) {
    words = bins.words(bin);
    numbers = bins.numbers(bin);
    long doubtful = findDoubtful(from, until);
    if (code.isWide()) {
      addWide(from, until, doubtful | leftOut, bucket);
    } else {
      for (int row = from; row < until; row += RowScans.MOST_ROWS) {
        addNarrow(row, Math.min(until, row + RowScans.MOST_ROWS), doubtful | leftOut, bucket);
      }
    }
    return doubtful;
  }

  /** Rows beside the range may add leaves, which does no harm. */
  private long findDoubtful(int from, int until) {
    IntVector low = IntVector.zero(INTS);
    IntVector high = low;
    IntVector one = IntVector.broadcast(INTS, 1);
    for (long row = from & -LANES; row < until; row += LANES) {
      IntVector word = IntVector.fromMemorySegment(INTS, Memory.ALL, words + 4 * row, Memory.ORDER);
      IntVector lon = word.lanewise(VectorOperators.LSHR, Word.LON_SHIFT).and(Frame.STRIPS - 1);
      IntVector lat = word.lanewise(VectorOperators.LSHR, Word.LAT_SHIFT).and(Frame.STRIPS - 1);
      IntVector margin =
          lon.sub(west).min(lon.neg().add(east)).min(lat.sub(south).min(lat.neg().add(north)));
      IntVector bit =
          one.lanewise(VectorOperators.LSHL, word).blend(0, margin.compare(VectorOperators.NE, 0));
      VectorMask<Integer> upper = word.and(Integer.SIZE).eq(Integer.SIZE);
      low = low.or(bit.blend(0, upper));
      high = high.lanewise(VectorOperators.OR, bit, upper);
    }
    return (long) high.reduceLanes(VectorOperators.OR) << 32
        | Integer.toUnsignedLong(low.reduceLanes(VectorOperators.OR));
  }

  private void addNarrow(int from, int until, long leftOut, int bucket) {
    IntVector sums = IntVector.zero(INTS);
    IntVector highs = sums;
    IntVector mins = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector maxes = IntVector.broadcast(INTS, Integer.MIN_VALUE);
    IntVector lowLeaves = IntVector.broadcast(INTS, (int) leftOut);
    IntVector highLeaves = IntVector.broadcast(INTS, (int) (leftOut >>> 32));
    IntVector length = IntVector.broadcast(INTS, until - from + Integer.MIN_VALUE);
    IntVector ranks =
        IntVector.fromArray(INTS, RowScans.LANE_NUMBERS, 0).add((from & -LANES) - from);
    boolean shortNumbers = code.bytes() == Short.BYTES;
    int count = 0;
    for (long row = from & -LANES; row < until; row += LANES) {
      IntVector word = IntVector.fromMemorySegment(INTS, Memory.ALL, words + 4 * row, Memory.ORDER);
      IntVector lon = word.lanewise(VectorOperators.LSHR, Word.LON_SHIFT).and(Frame.STRIPS - 1);
      IntVector lat = word.lanewise(VectorOperators.LSHR, Word.LAT_SHIFT).and(Frame.STRIPS - 1);
      IntVector number =
          shortNumbers
              ? (IntVector)
                  ShortVector.fromMemorySegment(SHORTS, Memory.ALL, numbers + 2 * row, Memory.ORDER)
                      .convertShape(VectorOperators.S2I, INTS, 0)
              : IntVector.fromMemorySegment(INTS, Memory.ALL, numbers + 4 * row, Memory.ORDER);
      VectorMask<Integer> in =
          lowLeaves
              .blend(highLeaves, word.and(Integer.SIZE).eq(Integer.SIZE))
              .lanewise(VectorOperators.LSHR, word)
              .and(1)
              .eq(0)
              .and(ranks.lt(length))
              .and(lon.compare(VectorOperators.GT, west))
              .and(lon.lt(east))
              .and(lat.compare(VectorOperators.GT, south))
              .and(lat.lt(north));
      sums = sums.add(number, in);
      highs = highs.add(number.lanewise(VectorOperators.ASHR, Short.SIZE), in);
      mins = mins.lanewise(VectorOperators.MIN, number, in);
      maxes = maxes.lanewise(VectorOperators.MAX, number, in);
      count += in.trueCount();
      ranks = ranks.add(LANES);
    }
    tally.addHalves(
        bucket,
        count,
        sums.reduceLanes(VectorOperators.ADD),
        highs.reduceLanes(VectorOperators.ADD),
        mins.reduceLanes(VectorOperators.MIN),
        maxes.reduceLanes(VectorOperators.MAX));
  }

  private void addWide(int from, int until, long leftOut, int bucket) {
    for (int row = from; row < until; row++) {
      int word = Word.at(words, row);
      int lon = (word >>> Word.LON_SHIFT) & (Frame.STRIPS - 1);
      int lat = (word >>> Word.LAT_SHIFT) & (Frame.STRIPS - 1);
      boolean inside = lon > west && lon < east && lat > south && lat < north;
      if (inside && ((leftOut >>> Word.leaf(word)) & 1) == 0) {
        tally.addRow(bucket, Memory.get(numbers, Long.BYTES, row));
      }
    }
  }

  /** How many of a range of rows belong to a leaf. */
  static int count(long words, int from, int until, int leaf) {
    IntVector length = IntVector.broadcast(INTS, until - from + Integer.MIN_VALUE);
    IntVector ranks =
        IntVector.fromArray(INTS, RowScans.LANE_NUMBERS, 0).add((from & -LANES) - from);
    int count = 0;
    for (long row = from & -LANES; row < until; row += LANES) {
      count +=
          IntVector.fromMemorySegment(INTS, Memory.ALL, words + 4 * row, Memory.ORDER)
              .and(Slab.CELL_LEAVES - 1)
              .eq(leaf)
              .and(ranks.lt(length))
              .trueCount();
      ranks = ranks.add(LANES);
    }
    return count;
  }
}
