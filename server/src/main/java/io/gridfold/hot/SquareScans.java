package io.gridfold.hot;

import static io.gridfold.hot.RowScans.INTS;
import static io.gridfold.hot.RowScans.LANES;
import static io.gridfold.hot.RowScans.LANE_NUMBERS;
import static io.gridfold.hot.RowScans.SHORTS;

import io.gridfold.cell.Axis;
import io.gridfold.env.Turn;
import io.gridfold.region.Extent;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Adds leaves' rows to the squares of a grid, if their numbers are in a range. One pass for each
 * line that crosses a leaf labels its rows with their buckets, and one for each square adds them
 * up. The buckets have a border, which takes the rows outside the grid. Scans wait until there are
 * many, so that their memory is fetched together. One thread uses it at a time.
 */
final class SquareScans {
  private static final int MOST_ROWS = 2_048;
  private static final int MOST_SCANS = 64;
  private static final int LINES_AT_ONCE = 512;

  /** With more lines than this, each row looks its square up. */
  private static final int MOST_LINES = 128;

  /** A square's pass costs about as much as adding one row in 48 by itself, and so many more. */
  private static final int ROWS_A_PASS = 7;

  /** The label of a lane outside the scan. It stays negative whatever the lines add. */
  private static final int NO_ROW = Integer.MIN_VALUE;

  /** A scan that waits. Columns and rows are those that its leaf meets, from -1 on. */
  private static final class Scan {
    int leaf;
    int from;
    int until;
    int firstBucket;
    int firstColumn;
    int lastColumn;
    int firstRow;
    int lastRow;
    long lons;
    long lats;
    long numbers;
  }

  private final SearchScratch scratch;
  private final Lines lines = new Lines();
  private final Scan[] scans = new Scan[MOST_SCANS];

  /** Outside the heap, where vectors do not straddle cache lines. */
  private final MemorySegment labelRoom =
      Arena.ofAuto().allocate((long) Integer.BYTES * MOST_ROWS, Memory.LINE_BYTES);

  private final long labels = labelRoom.address();
  private int size;

  SquareScans(SearchScratch scratch) {
    this.scratch = scratch;
    for (int i = 0; i < scans.length; i++) {
      scans[i] = new Scan();
    }
  }

  /** How many buckets the squares take, with their border. */
  static int buckets(HotQuestion question) {
    return bucket(question, -1, question.lats.intervals() + 1);
  }

  static int bucket(HotQuestion question, int column, int row) {
    return (row + 1) * (question.lons.intervals() + 2) + column + 1;
  }

  /** Forgets the scans of a search that was abandoned. */
  void begin() {
    size = 0;
    lines.clear();
  }

  /** Scans a range of the ranks of a leaf, whose rows lie within some bounds. */
  void add(Sought sought, int leaf, Extent bounds, int from, int until, int firstBucket) {
    if (from >= until) {
      return;
    }
    Scan scan = scans[size++];
    scan.leaf = leaf;
    scan.from = from;
    scan.until = until;
    scan.firstBucket = firstBucket;
    scan.firstColumn = sought.question().lons.guess(bounds.west());
    scan.lastColumn = sought.question().lons.guess(bounds.east());
    scan.firstRow = sought.question().lats.guess(bounds.south());
    scan.lastRow = sought.question().lats.guess(bounds.north());
    Stripes stripes = sought.slab().stripes;
    scan.lons = stripes.lons(leaf);
    scan.numbers = stripes.numbers(leaf);
    scan.lats = stripes.lats(leaf);
    if (scan.firstColumn < scan.lastColumn) {
      want(scan.lons, Stripes.bytes(stripes.lonOrigin(leaf)), scan);
    }
    want(scan.numbers, sought.slab().code.bytes(), scan);
    if (scan.firstRow < scan.lastRow) {
      want(scan.lats, Stripes.bytes(stripes.latOrigin(leaf)), scan);
    }
    scratch.scans.rows += until - from;
    if (size == MOST_SCANS || lines.size() >= LINES_AT_ONCE) {
      run(sought);
    }
  }

  private void want(long column, long bytes, Scan scan) {
    lines.want(column + bytes * scan.from, column + bytes * scan.until);
  }

  /** Does the scans that wait. */
  void run(Sought sought) {
    lines.fetch();
    for (int i = 0; i < size; i++) {
      Scan scan = scans[i];
      for (int first = scan.from & -LANES; first < scan.until; first += MOST_ROWS) {
        int rows = Math.min(scan.until - first, MOST_ROWS);
        label(sought, scan, first, rows);
        addUp(sought, scan, first, rows);
      }
    }
    size = 0;
    Turn.giveWay();
  }

  private void label(Sought sought, Scan scan, int first, int rows) {
    HotQuestion question = sought.question();
    Stripes stripes = sought.slab().stripes;
    int corner = scan.firstBucket + bucket(question, scan.firstColumn, scan.firstRow);
    fill(corner, Math.max(0, scan.from - first), rows);
    int lonOrigin = stripes.lonOrigin(scan.leaf);
    int latOrigin = stripes.latOrigin(scan.leaf);
    long lons = scan.lons + (long) Stripes.bytes(lonOrigin) * first;
    long lats = scan.lats + (long) Stripes.bytes(latOrigin) * first;
    int stride = question.lons.intervals() + 2;
    cross(question.lons, scan.firstColumn, scan.lastColumn, lons, lonOrigin, rows, 1);
    cross(question.lats, scan.firstRow, scan.lastRow, lats, latOrigin, rows, stride);
  }

  private void fill(int label, int from, int until) {
    IntVector ranks = IntVector.fromArray(INTS, LANE_NUMBERS, 0).sub(from);
    IntVector none = IntVector.broadcast(INTS, NO_ROW);
    for (long row = 0; row < until; row += LANES) {
      none.blend(label, ranks.lt(until - from + Integer.MIN_VALUE))
          .intoMemorySegment(Memory.ALL, labels + 4 * row, Memory.ORDER);
      ranks = ranks.add(LANES);
    }
  }

  /** Moves each row's label on by a stride for each line of an axis that it lies beyond. */
  private void cross(
      Axis axis, int first, int last, long column, int origin, int rows, int stride) {
    int bytes = Stripes.bytes(origin);
    if (last - first <= MOST_LINES) {
      for (int line = first + 1; line <= last; line++) {
        cross(column, bytes == Short.BYTES, (int) (axis.edge(line) - origin), rows, stride);
      }
      return;
    }
    for (int row = 0; row < rows; row++) {
      int label = Memory.getInt(labels + 4L * row);
      if (label >= 0) {
        int beyond = axis.guess(origin + (int) Memory.get(column, bytes, row)) - first;
        Memory.putInt(labels + 4L * row, label + stride * beyond);
      }
    }
  }

  private void cross(long column, boolean shorts, int line, int rows, int stride) {
    long at = labels;
    for (long row = 0; row < rows; row += LANES) {
      IntVector coordinate =
          shorts
              ? (IntVector)
                  ShortVector.fromMemorySegment(SHORTS, Memory.ALL, column + 2 * row, Memory.ORDER)
                      .convertShape(VectorOperators.S2I, INTS, 0)
              : IntVector.fromMemorySegment(INTS, Memory.ALL, column + 4 * row, Memory.ORDER);
      IntVector.fromMemorySegment(INTS, Memory.ALL, at + 4 * row, Memory.ORDER)
          .add(stride, coordinate.compare(VectorOperators.GE, line))
          .intoMemorySegment(Memory.ALL, at + 4 * row, Memory.ORDER);
    }
  }

  private void addUp(Sought sought, Scan scan, int first, int rows) {
    HotQuestion question = sought.question();
    int bytes = sought.slab().code.bytes();
    long numbers = scan.numbers + (long) bytes * first;
    int firstColumn = Math.max(0, scan.firstColumn);
    int lastColumn = Math.min(question.lons.intervals() - 1, scan.lastColumn);
    int firstRow = Math.max(0, scan.firstRow);
    int lastRow = Math.min(question.lats.intervals() - 1, scan.lastRow);
    long squares = (lastColumn - firstColumn + 1L) * (lastRow - firstRow + 1);
    if (bytes == Long.BYTES || squares * (rows / 48 + ROWS_A_PASS) > rows + ROWS_A_PASS) {
      addEach(sought, numbers, rows);
      return;
    }
    if (sought.isNarrowed()) {
      dropOthers(sought, numbers, bytes == Short.BYTES, rows);
    }
    for (int row = firstRow; row <= lastRow; row++) {
      for (int column = firstColumn; column <= lastColumn; column++) {
        int bucket = scan.firstBucket + bucket(question, column, row);
        if (bytes == Short.BYTES) {
          addShorts(numbers, rows, bucket);
        } else {
          addInts(numbers, rows, bucket);
        }
      }
    }
  }

  private void addEach(Sought sought, long numbers, int rows) {
    int bytes = sought.slab().code.bytes();
    Tally tally = scratch.tally;
    for (int row = 0; row < rows; row++) {
      int label = Memory.getInt(labels + 4L * row);
      long number = Memory.get(numbers, bytes, row);
      if (label >= 0 && sought.takes(number)) {
        tally.addRow(label, number);
      }
    }
  }

  private void dropOthers(Sought sought, long numbers, boolean shorts, int rows) {
    int least = (int) sought.least();
    int most = (int) sought.most();
    long at = labels;
    for (long row = 0; row < rows; row += LANES) {
      IntVector number =
          shorts
              ? (IntVector)
                  ShortVector.fromMemorySegment(SHORTS, Memory.ALL, numbers + 2 * row, Memory.ORDER)
                      .convertShape(VectorOperators.S2I, INTS, 0)
              : IntVector.fromMemorySegment(INTS, Memory.ALL, numbers + 4 * row, Memory.ORDER);
      IntVector.fromMemorySegment(INTS, Memory.ALL, at + 4 * row, Memory.ORDER)
          .blend(NO_ROW, number.lt(least).or(number.compare(VectorOperators.GT, most)))
          .intoMemorySegment(Memory.ALL, at + 4 * row, Memory.ORDER);
    }
  }

  private void addShorts(long numbers, int rows, int bucket) {
    IntVector sums = IntVector.zero(INTS);
    IntVector mins = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector maxes = IntVector.broadcast(INTS, Integer.MIN_VALUE);
    int count = 0;
    long at = labels;
    for (long row = 0; row < rows; row += LANES) {
      var number =
          (IntVector)
              ShortVector.fromMemorySegment(SHORTS, Memory.ALL, numbers + 2 * row, Memory.ORDER)
                  .convertShape(VectorOperators.S2I, INTS, 0);
      VectorMask<Integer> in =
          IntVector.fromMemorySegment(INTS, Memory.ALL, at + 4 * row, Memory.ORDER).eq(bucket);
      sums = sums.add(number, in);
      mins = mins.lanewise(VectorOperators.MIN, number, in);
      maxes = maxes.lanewise(VectorOperators.MAX, number, in);
      count += in.trueCount();
    }
    int sum = sums.reduceLanes(VectorOperators.ADD);
    scratch.tally.addHalves(
        bucket,
        count,
        sum,
        sum >> Short.SIZE,
        mins.reduceLanes(VectorOperators.MIN),
        maxes.reduceLanes(VectorOperators.MAX));
  }

  private void addInts(long numbers, int rows, int bucket) {
    IntVector sums = IntVector.zero(INTS);
    IntVector highs = sums;
    IntVector mins = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector maxes = IntVector.broadcast(INTS, Integer.MIN_VALUE);
    int count = 0;
    long at = labels;
    for (long row = 0; row < rows; row += LANES) {
      var number = IntVector.fromMemorySegment(INTS, Memory.ALL, numbers + 4 * row, Memory.ORDER);
      VectorMask<Integer> in =
          IntVector.fromMemorySegment(INTS, Memory.ALL, at + 4 * row, Memory.ORDER).eq(bucket);
      sums = sums.add(number, in);
      highs = highs.add(number.lanewise(VectorOperators.ASHR, Short.SIZE), in);
      mins = mins.lanewise(VectorOperators.MIN, number, in);
      maxes = maxes.lanewise(VectorOperators.MAX, number, in);
      count += in.trueCount();
    }
    scratch.tally.addHalves(
        bucket,
        count,
        sums.reduceLanes(VectorOperators.ADD),
        highs.reduceLanes(VectorOperators.ADD),
        mins.reduceLanes(VectorOperators.MIN),
        maxes.reduceLanes(VectorOperators.MAX));
  }
}
