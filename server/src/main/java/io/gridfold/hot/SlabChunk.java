package io.gridfold.hot;

import static io.gridfold.hot.RowScans.INTS;
import static io.gridfold.hot.RowScans.LANES;
import static io.gridfold.hot.RowScans.SHORTS;

import io.gridfold.reading.Totals;
import io.gridfold.region.Points;
import io.gridfold.walk.Column;
import io.gridfold.walk.Marks;
import io.gridfold.walk.RowChunk;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** A range of a slab's rows, which are tested and added up where they lie. One thread uses it. */
class SlabChunk extends RowChunk {
  private static final VectorSpecies<Short> ALL_SHORTS = INTS.withLanes(short.class);

  /** The most rows that it can be opened on, wherever they begin. */
  static final int MOST_OPENED = MOST_ROWS - ALL_SHORTS.length();

  /** Numbers of so many bytes that count from an origin. */
  private static final class Stored {
    long address;
    int bytes;
    int origin;

    void set(long column, int firstRow, int newBytes, int newOrigin) {
      address = column + (long) newBytes * firstRow;
      bytes = newBytes;
      origin = newOrigin;
    }
  }

  private final Stored lons = new Stored();
  private final Stored lats = new Stored();
  private final Stored numbers = new Stored();

  private ValueCode code = ValueCode.PLAIN;

  /** The rank or row that stands first in a chunk. Vectors from there stay in their column. */
  static int aligned(int from) {
    return from & -ALL_SHORTS.length();
  }

  /** Becomes a range of a leaf's ranks. */
  final void open(Slab slab, int leaf, int from, int until) {
    Stripes stripes = slab.stripes;
    // Storing a reference in an old object costs the collector's fence, so it is seldom done.
    if (!code.equals(slab.code)) {
      code = slab.code;
    }
    numbers.set(stripes.numbers(leaf), aligned(from), code.bytes(), 0);
    setRows(from - aligned(from), until - aligned(from));
    int lonOrigin = stripes.lonOrigin(leaf);
    int latOrigin = stripes.latOrigin(leaf);
    lons.set(stripes.lons(leaf), aligned(from), Stripes.bytes(lonOrigin), lonOrigin);
    lats.set(stripes.lats(leaf), aligned(from), Stripes.bytes(latOrigin), latOrigin);
  }

  /** Names the memory of a set of columns. */
  final void want(int columns, Lines lines) {
    if (Column.has(columns, Column.LON)) {
      want(lons, lines);
    }
    want(numbers, lines);
    if (Column.has(columns, Column.LAT)) {
      want(lats, lines);
    }
  }

  private void want(Stored column, Lines lines) {
    lines.want(column.address, column.address + (long) column.bytes * rows());
  }

  private Stored stored(int column) {
    return switch (column) {
      case Column.LON -> lons;
      case Column.LAT -> lats;
      case Column.VALUE -> numbers;
      default -> throw new IllegalArgumentException("it has no column " + column);
    };
  }

  @Override
  protected void markBelow(int column, long limit, long[] marks) {
    Stored stored = stored(column);
    long number = column == Column.VALUE ? code.numberFrom(limit) : limit - stored.origin;
    switch (stored.bytes) {
      case Short.BYTES -> markShorts(stored.address, (short) number, marks);
      case Integer.BYTES -> markInts(stored.address, (int) number, marks);
      default -> markLongs(stored.address, number, marks);
    }
  }

  private void markShorts(long column, short limit, long[] marks) {
    for (long row = 0, word = 0, rows = rows(); row < rows; row += ALL_SHORTS.length()) {
      var some =
          ShortVector.fromMemorySegment(ALL_SHORTS, Memory.ALL, column + 2 * row, Memory.ORDER);
      word = Marks.append(word, row, some.lt(limit).toLong());
      marks[(int) row >>> 6] = word;
    }
  }

  private void markInts(long column, int limit, long[] marks) {
    for (long row = 0, word = 0, rows = rows(); row < rows; row += INTS.length()) {
      var some = IntVector.fromMemorySegment(INTS, Memory.ALL, column + 4 * row, Memory.ORDER);
      word = Marks.append(word, row, some.lt(limit).toLong());
      marks[(int) row >>> 6] = word;
    }
  }

  private void markLongs(long column, long limit, long[] marks) {
    for (int row = 0; row < rows(); row++) {
      long below = Memory.get(column, Long.BYTES, row) < limit ? 1 : 0;
      marks[row >>> 6] = Marks.append(marks[row >>> 6], row, below);
    }
  }

  @Override
  public long[] read(int column) {
    Stored stored = stored(column);
    long base = column == Column.VALUE ? code.baseE6() : stored.origin;
    long step = column == Column.VALUE ? code.stepE6() : 1;
    long address = stored.address;
    int bytes = stored.bytes;
    long[] fields = buffer(column);
    for (int row = firstRow(), rows = rows(); row < rows; row++) {
      fields[row] = base + step * Memory.get(address, bytes, row);
    }
    return fields;
  }

  @Override
  protected final void readPlaces(Points points) {
    unpack(lons.address, lons.bytes == Short.BYTES, lons.origin, points.lonsE7);
    unpack(lats.address, lats.bytes == Short.BYTES, lats.origin, points.latsE7);
  }

  private void unpack(long column, boolean shorts, int origin, int[] into) {
    int rows = rows();
    for (int row = 0; row < rows; row += LANES) {
      IntVector some =
          shorts
              ? (IntVector)
                  ShortVector.fromMemorySegment(SHORTS, Memory.ALL, column + 2L * row, Memory.ORDER)
                      .convertShape(VectorOperators.S2I, INTS, 0)
              : IntVector.fromMemorySegment(INTS, Memory.ALL, column + 4L * row, Memory.ORDER);
      some.add(origin).intoArray(into, row);
    }
  }

  @Override
  public final void addMarked(long[] marks, Totals totals, int bucket) {
    // A span's rows stand together. A square's do not, and loops of equal length are predicted.
    int from = isInOneSpan() ? 0 : aligned(Marks.first(marks, rows()));
    int until = isInOneSpan() ? rows() : Marks.end(marks, rows());
    switch (numbers.bytes) {
      case Short.BYTES -> addShorts(from, until, marks, totals, bucket);
      case Integer.BYTES -> addInts(from, until, marks, totals, bucket);
      default -> addLongs(from, until, marks, totals, bucket);
    }
  }

  private void addLongs(int from, int until, long[] marks, Totals totals, int bucket) {
    for (int row = from; row < until; row++) {
      if (Marks.has(marks, row)) {
        totals.add(bucket, code.decode(Memory.get(numbers.address, Long.BYTES, row)));
      }
    }
  }

  /** Sums and the last step take two neighbours to a lane, since shorts are slow to reduce. */
  private void addShorts(int from, int until, long[] marks, Totals totals, int bucket) {
    IntVector sums = IntVector.zero(INTS);
    ShortVector mins = ShortVector.broadcast(ALL_SHORTS, Short.MAX_VALUE);
    ShortVector maxes = ShortVector.broadcast(ALL_SHORTS, Short.MIN_VALUE);
    long column = numbers.address;
    int count = 0;
    for (long row = from; row < until; row += ALL_SHORTS.length()) {
      VectorMask<Short> in = VectorMask.fromLong(ALL_SHORTS, marks[(int) row >>> 6] >>> row);
      var some =
          ShortVector.fromMemorySegment(ALL_SHORTS, Memory.ALL, column + 2 * row, Memory.ORDER);
      IntVector pairs = ShortVector.zero(ALL_SHORTS).blend(some, in).reinterpretAsInts();
      sums =
          sums.add(pairs.lanewise(VectorOperators.ASHR, Short.SIZE))
              .add(
                  pairs
                      .lanewise(VectorOperators.LSHL, Short.SIZE)
                      .lanewise(VectorOperators.ASHR, Short.SIZE));
      mins = mins.lanewise(VectorOperators.MIN, some, in);
      maxes = maxes.lanewise(VectorOperators.MAX, some, in);
      count += in.trueCount();
    }
    int sum = sums.reduceLanes(VectorOperators.ADD);
    IntVector least = mins.reinterpretAsInts();
    IntVector most = maxes.reinterpretAsInts();
    least = least.min(least.lanewise(VectorOperators.LSHL, Short.SIZE));
    most = most.max(most.lanewise(VectorOperators.LSHL, Short.SIZE));
    int min = least.reduceLanes(VectorOperators.MIN) >> Short.SIZE;
    int max = most.reduceLanes(VectorOperators.MAX) >> Short.SIZE;
    code.addTo(totals, bucket, count, sum, 0, min, max);
  }

  private void addInts(int from, int until, long[] marks, Totals totals, int bucket) {
    IntVector sums = IntVector.zero(INTS);
    IntVector highs = sums;
    IntVector mins = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector maxes = IntVector.broadcast(INTS, Integer.MIN_VALUE);
    long column = numbers.address;

    int count = 0;
    for (long row = from; row < until; row += LANES) {
      VectorMask<Integer> in = VectorMask.fromLong(INTS, marks[(int) row >>> 6] >>> row);
      var some = IntVector.fromMemorySegment(INTS, Memory.ALL, column + 4 * row, Memory.ORDER);
      sums = sums.add(some, in);
      highs = highs.add(some.lanewise(VectorOperators.ASHR, Short.SIZE), in);
      mins = mins.lanewise(VectorOperators.MIN, some, in);
      maxes = maxes.lanewise(VectorOperators.MAX, some, in);
      count += in.trueCount();
    }
    long sum =
        Tally.joinHalves(
            sums.reduceLanes(VectorOperators.ADD), highs.reduceLanes(VectorOperators.ADD));
    int min = mins.reduceLanes(VectorOperators.MIN);
    int max = maxes.reduceLanes(VectorOperators.MAX);
    code.addTo(totals, bucket, count, sum, 0, min, max);
  }

  /** A square's pass costs about as much as adding one row in 48 by itself, and seven more. */
  @Override
  protected final boolean prefersMarks(int squares, int spans) {
    int rows = rows() / spans;
    return squares * (rows / 48L + 7) <= rows + 7;
  }
}
