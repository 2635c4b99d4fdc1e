package io.gridfold.hot;

import io.gridfold.env.Turn;
import io.gridfold.region.Extent;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Adds up ranges of rows whose two other columns lie within limits. Scans wait until there are
 * many, so that their memory is fetched together, and those for one bucket share their vectors'
 * totals. One thread uses it at a time.
 */
final class RowScans {
  static final VectorSpecies<Integer> INTS = Memory.INTS;
  static final VectorSpecies<Short> SHORTS = VectorSpecies.of(short.class, Memory.HALF);
  static final int LANES = INTS.length();

  /** Each lane's number, offset so that a signed comparison of it is an unsigned one. */
  static final int[] LANE_NUMBERS =
      IntStream.range(0, LANES).map(lane -> lane + Integer.MIN_VALUE).toArray();

  /** So few rows cannot overflow the sums of their numbers' halves. */
  static final int MOST_ROWS = 1 << 15;

  private static final int MOST_SCANS = 256;
  private static final int LINES_AT_ONCE = 768;

  /** A scan's fields. A number passes a filter if it plus the shift is at most the limit. */
  private static final int FROM = 0;

  private static final int UNTIL = 1;
  private static final int BUCKET = 2;
  private static final int BYTES = 3;
  private static final int SHIFT = 5;
  private static final int LIMIT = 7;
  private static final int FIELDS = 9;
  private static final int COLUMNS = 3;

  /** How many rows it has been given. */
  long rows;

  private final Lines lines = new Lines();
  private final Tally tally;
  private final int[] fields = new int[FIELDS * (MOST_SCANS + 1)];
  private final long[] columns = new long[COLUMNS * (MOST_SCANS + 1)];
  private int size;
  private int numberBytes;

  RowScans(Tally tally) {
    this.tally = tally;
  }

  void begin(ValueCode code) {
    numberBytes = code.bytes();
    size = 0;
    lines.clear();
  }

  /** Scans a leaf's rows of a range of ranks, on the axes along which it sticks out of a place. */
  void leaf(Stripes stripes, int leaf, int from, int until, Extent place, int axes, int bucket) {
    long numbers = stripes.numbers(leaf);
    noFilters(numbers);
    if ((axes & Bounds.CROSSES_LON) != 0) {
      int origin = stripes.lonOrigin(leaf);
      filter(0, stripes.lons(leaf), Stripes.bytes(origin), origin, place.west(), place.east());
    }
    if ((axes & Bounds.CROSSES_LAT) != 0) {
      int origin = stripes.latOrigin(leaf);
      long lats = stripes.lats(leaf);
      filter(1, lats, Stripes.bytes(origin), origin, place.south(), place.north());
    }
    add(numbers, from, until, bucket);
  }

  /** Scans a range of a bin's rows. */
  void rows(long numbers, int from, int until, int bucket) {
    noFilters(numbers);
    add(numbers, from, until, bucket);
  }

  /** The same for those whose numbers, which must be narrow, are in a range. */
  void rowsBetween(long numbers, int from, int until, int least, int most, int bucket) {
    noFilters(numbers);
    filter(0, numbers, numberBytes, 0, least, most);
    add(numbers, from, until, bucket);
  }

  /** Scans those rows of a step that come before a time in their bin. */
  void step(Bins bins, int bin, int from, int until, int millis, int bucket) {
    noFilters(bins.numbers(bin));
    filter(0, bins.words(bin), Integer.BYTES, 0, Integer.MIN_VALUE, Word.first(millis) - 1);
    add(bins.numbers(bin), from, until, bucket);
  }

  /** Every row passes a filter that reads the numbers, which are at hand anyway. */
  private void noFilters(long numbers) {
    int bytes = Math.min(numberBytes, Integer.BYTES);
    filter(0, numbers, bytes, 0, Integer.MIN_VALUE, Integer.MAX_VALUE);
    filter(1, numbers, bytes, 0, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  private void filter(int which, long column, int bytes, int origin, int least, int most) {
    int at = FIELDS * size + which;
    columns[COLUMNS * size + which] = column;
    fields[at + BYTES] = bytes;
    fields[at + SHIFT] = origin - least + Integer.MIN_VALUE;
    fields[at + LIMIT] = most - least + Integer.MIN_VALUE;
  }

  private void add(long numbers, int from, int until, int bucket) {
    if (from == until) {
      return;
    }
    int at = FIELDS * size;
    fields[at + FROM] = from;
    fields[at + UNTIL] = until;
    fields[at + BUCKET] = bucket;
    columns[COLUMNS * size + 2] = numbers;
    rows += until - from;
    long first = from & -LANES;
    for (int which = 0; which < 2; which++) {
      long column = columns[COLUMNS * size + which];
      if (column != numbers) {
        int bytes = fields[at + BYTES + which];
        lines.want(column + bytes * first, column + (long) bytes * until);
      }
    }
    lines.want(numbers + numberBytes * first, numbers + (long) numberBytes * until);
    if (++size == MOST_SCANS || lines.size() >= LINES_AT_ONCE) {
      run();
    }
  }

  /** Does the scans that wait. */
  void run() {
    lines.fetch();
    for (int scan = 0, end; scan < size; scan = end) {
      int bucket = fields[FIELDS * scan + BUCKET];
      int total = length(scan);
      for (end = scan + 1; end < size && fields[FIELDS * end + BUCKET] == bucket; end++) {
        total += length(end);
        if (total > MOST_ROWS) {
          break;
        }
      }
      if (numberBytes == Long.BYTES) {
        scanWide(scan, end, bucket);
      } else if (length(scan) > MOST_ROWS) {
        scanInPieces(scan, bucket);
      } else {
        scan(scan, end, bucket);
      }
    }
    size = 0;
    Turn.giveWay();
  }

  private int length(int scan) {
    return fields[FIELDS * scan + UNTIL] - fields[FIELDS * scan + FROM];
  }

  private void scanInPieces(int scan, int bucket) {
    int at = FIELDS * scan;
    for (int until = fields[at + UNTIL];
        fields[at + FROM] < until;
        fields[at + FROM] += MOST_ROWS) {
      fields[at + UNTIL] = Math.min(until, fields[at + FROM] + MOST_ROWS);
      scan(scan, scan + 1, bucket);
    }
  }

  /** It calls nothing with a vector, since a call that is not inlined would box it. */
  private void scan(int firstScan, int endScan, int bucket) {
    IntVector sums = IntVector.zero(INTS);
    IntVector highs = sums;
    IntVector mins = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector maxes = IntVector.broadcast(INTS, Integer.MIN_VALUE);
    IntVector lanes = IntVector.fromArray(INTS, LANE_NUMBERS, 0);
    boolean shortNumbers = numberBytes == Short.BYTES;
    int count = 0;
    for (int scan = firstScan; scan < endScan; scan++) {
      int at = FIELDS * scan;
      int from = fields[at + FROM];
      int until = fields[at + UNTIL];
      long firsts = columns[COLUMNS * scan];
      long seconds = columns[COLUMNS * scan + 1];
      long numbers = columns[COLUMNS * scan + 2];
      boolean shortFirsts = fields[at + BYTES] == Short.BYTES;
      boolean shortSeconds = fields[at + BYTES + 1] == Short.BYTES;
      IntVector firstShift = IntVector.broadcast(INTS, fields[at + SHIFT]);
      IntVector secondShift = IntVector.broadcast(INTS, fields[at + SHIFT + 1]);
      IntVector firstLimit = IntVector.broadcast(INTS, fields[at + LIMIT]);
      IntVector secondLimit = IntVector.broadcast(INTS, fields[at + LIMIT + 1]);
      IntVector length = IntVector.broadcast(INTS, until - from + Integer.MIN_VALUE);
      IntVector ranks = lanes.add((from & -LANES) - from);
      for (long row = from & -LANES; row < until; row += LANES) {
        IntVector first =
            shortFirsts
                ? (IntVector)
                    ShortVector.fromMemorySegment(
                            SHORTS, Memory.ALL, firsts + 2 * row, Memory.ORDER)
                        .convertShape(VectorOperators.S2I, INTS, 0)
                : IntVector.fromMemorySegment(INTS, Memory.ALL, firsts + 4 * row, Memory.ORDER);
        IntVector second =
            shortSeconds
                ? (IntVector)
                    ShortVector.fromMemorySegment(
                            SHORTS, Memory.ALL, seconds + 2 * row, Memory.ORDER)
                        .convertShape(VectorOperators.S2I, INTS, 0)
                : IntVector.fromMemorySegment(INTS, Memory.ALL, seconds + 4 * row, Memory.ORDER);
        IntVector number =
            shortNumbers
                ? (IntVector)
                    ShortVector.fromMemorySegment(
                            SHORTS, Memory.ALL, numbers + 2 * row, Memory.ORDER)
                        .convertShape(VectorOperators.S2I, INTS, 0)
                : IntVector.fromMemorySegment(INTS, Memory.ALL, numbers + 4 * row, Memory.ORDER);
        VectorMask<Integer> in =
            ranks
                .lt(length)
                .and(first.add(firstShift).compare(VectorOperators.LE, firstLimit))
                .and(second.add(secondShift).compare(VectorOperators.LE, secondLimit));
        sums = sums.add(number, in);
        highs = highs.add(number.lanewise(VectorOperators.ASHR, Short.SIZE), in);
        mins = mins.lanewise(VectorOperators.MIN, number, in);
        maxes = maxes.lanewise(VectorOperators.MAX, number, in);
        count += in.trueCount();
        ranks = ranks.add(LANES);
      }
    }
    tally.addHalves(
        bucket,
        count,
        sums.reduceLanes(VectorOperators.ADD),
        highs.reduceLanes(VectorOperators.ADD),
        mins.reduceLanes(VectorOperators.MIN),
        maxes.reduceLanes(VectorOperators.MAX));
  }

  private void scanWide(int firstScan, int endScan, int bucket) {
    for (int scan = firstScan; scan < endScan; scan++) {
      for (int row = fields[FIELDS * scan + FROM]; row < fields[FIELDS * scan + UNTIL]; row++) {
        if (passes(scan, 0, row) && passes(scan, 1, row)) {
          tally.addRow(bucket, Memory.get(columns[COLUMNS * scan + 2], Long.BYTES, row));
        }
      }
    }
  }

  private boolean passes(int scan, int which, int row) {
    int at = FIELDS * scan + which;
    long number = Memory.get(columns[COLUMNS * scan + which], fields[at + BYTES], row);
    return (int) number + fields[at + SHIFT] <= fields[at + LIMIT];
  }
}
