package io.gridfold.kernel;

/**
 * The loops of the hot index, a row at a time. A small node has only the quick compiler, which
 * moves nothing out of a loop and inlines only the shortest methods. So each loop reads one column
 * for a word of marks, and has no branch that the rows decide.
 */
final class ScalarPackedKernels implements PackedKernels {
  private static final long LOW_HALF = 0xFFFF_FFFFL;

  /** Each shift of this has other top six bits, which name the shift in the table. */
  private static final long DE_BRUIJN = 0x03F7_9D71_B4CB_0A89L;

  private static final byte[] FIRSTS = new byte[Long.SIZE];

  static {
    for (byte shift = 0; shift < Long.SIZE; shift++) {
      FIRSTS[(int) (DE_BRUIJN << shift >>> 58)] = shift;
    }
  }

  @Override
  public void scan(long[] scans, int firstScan, int endScan, int filters, long[] totals) {
    put(totals, 0, 0, 0, 0, 0);
    for (int at = SCAN_WORDS * firstScan; at < SCAN_WORDS * endScan; at += SCAN_WORDS) {
      for (long row = scans[at + FROM]; row < scans[at + UNTIL]; row += Long.SIZE) {
        add(scans[at + NUMBERS], row, passing(scans, at, Math.max(1, filters), row), totals);
      }
    }
  }

  @Override
  public void sift(
      long[] scans,
      int firstScan,
      int endScan,
      int filters,
      TagSet passing,
      int least,
      int most,
      long[] totals) {
    put(totals, 0, 0, 0, 0, 0);
    for (int at = SCAN_WORDS * firstScan; at < SCAN_WORDS * endScan; at += SCAN_WORDS) {
      for (long first = scans[at + FROM]; first < scans[at + UNTIL]; first += Long.SIZE) {
        long row = first;
        for (long rest = passing(scans, at, filters, first); rest != 0; rest >>>= 1, row++) {
          if ((rest & passing.verdict((int) Packed.get(scans[at + TAGS], row))) != 0) {
            long number = Packed.get(scans[at + NUMBERS], row);
            if (number >= least && number <= most) {
              add(totals, number);
            }
          }
        }
      }
    }
  }

  /** The marks of up to 64 of a scan's rows that pass its first so many filters. */
  private static long passing(long[] scans, int at, int filters, long first) {
    int rows = (int) Math.min(Long.SIZE, scans[at + UNTIL] - first);
    long marks = -1L >>> -rows;
    for (int i = 0; i < filters && marks != 0; i++) {
      int filter = at + (i == 0 ? FIRST_FILTER : SECOND_FILTER);
      marks &=
          mark(scans[filter + COLUMN], first, rows, scans[filter + LEAST], scans[filter + MORE]);
    }
    return marks;
  }

  /** Marks those of up to 64 rows that pass a filter. */
  private static long mark(long column, long first, int rows, long least, long more) {
    long width = Packed.widthOf(column);
    long mask = Packed.mask((int) width);
    long span = (more & LOW_HALF) + 1;
    long bit = Packed.bit(column, first + rows);
    long marks = 0;
    for (int left = rows; left > 0; left--) {
      bit -= width;
      long beyond = ((Packed.bitsFrom(bit) & mask) - least) & LOW_HALF;
      marks += marks + ((beyond - span) >>> 63);
    }
    return marks;
  }

  /** Adds the marked ones of 64 rows. */
  private static void add(long column, long first, long marks, long[] totals) {
    long width = Packed.widthOf(column);
    long mask = Packed.mask((int) width);
    long bit = Packed.bit(column, first);
    long sum = totals[SUM];
    long highHalves = totals[HIGH_HALVES];
    long min = totals[MIN];
    long max = totals[MAX];
    for (long rest = marks; rest != 0; rest &= rest - 1) {
      long number = Packed.bitsFrom(bit + width * first(rest)) & mask;
      sum += number;
      highHalves += number >> 32;
      min = Math.min(min, number);
      max = Math.max(max, number);
    }
    put(totals, totals[COUNT] + Long.bitCount(marks), sum, highHalves, min, max);
  }

  @Override
  public long sum(long column, int from, int until) {
    long sum = 0;
    for (int row = from; row < until; row += Long.SIZE) {
      sum += sum(column, row, -1L >>> -Math.min(Long.SIZE, until - row), Packed.widthOf(column));
    }
    return sum;
  }

  @Override
  public long sumMarked(long column, int rows, long[] marks, int firstWord) {
    long sum = 0;
    for (int row = 0; row < rows; row += Long.SIZE) {
      sum += sum(column, row, marks[firstWord + (row >>> 6)], Packed.widthOf(column));
    }
    return sum;
  }

  private static long sum(long column, int first, long marks, int width) {
    long mask = Packed.mask(width);
    long sum = 0;
    for (long rest = marks, bit = Packed.bit(column, first); rest != 0; rest >>>= 1, bit += width) {
      sum += Packed.bitsFrom(bit) & mask & -(rest & 1);
    }
    return sum;
  }

  @Override
  public void addMarked(long column, int from, int until, long[] marks, long[] totals) {
    put(totals, 0, 0, 0, 0, 0);
    for (int row = from; row < until; row += Long.SIZE) {
      add(column, row, marks[row >>> 6] & (-1L >>> -Math.min(Long.SIZE, until - row)), totals);
    }
  }

  @Override
  public void markBelow(long column, int rows, long limit, long[] marks) {
    long width = Packed.widthOf(column);
    long mask = Packed.mask((int) width);
    long bit = Packed.bit(column, 0);
    for (int first = 0; first < rows; first += Long.SIZE) {
      long word = 0;
      for (int row = first, end = Math.min(rows, first + Long.SIZE); row < end; row++) {
        long number = Packed.bitsFrom(bit) & mask;
        long less = number - limit;
        // The difference of wide numbers may wrap.
        word |= (less ^ ((number ^ limit) & (less ^ number))) >>> 63 << row;
        bit += width;
      }
      marks[first >>> 6] = word;
    }
  }

  @Override
  public void unpack(long column, int rows, int origin, int[] into) {
    long width = Packed.widthOf(column);
    long mask = Packed.mask((int) width);
    long bit = Packed.bit(column, 0);
    for (int row = 0; row < rows; row++, bit += width) {
      into[row] = origin + (int) (Packed.bitsFrom(bit) & mask);
    }
  }

  @Override
  public void unpack(long column, int rows, short[] into) {
    long width = Packed.widthOf(column);
    long mask = Packed.mask((int) width);
    long bit = Packed.bit(column, 0);
    for (int row = 0; row < rows; row++, bit += width) {
      into[row] = (short) (Packed.bitsFrom(bit) & mask);
    }
  }

  @Override
  public void addMarked(
      short[] numbers, int width, int firstWord, int endWord, long[] marks, long[] totals) {
    long count = 0;
    long sum = 0;
    int min = Integer.MAX_VALUE;
    int max = 0;
    for (int word = firstWord; word < endWord; word++) {
      for (long rest = marks[word]; rest != 0; rest &= rest - 1, count++) {
        int number = numbers[Long.SIZE * word + first(rest)];
        sum += number;
        min = Math.min(min, number);
        max = Math.max(max, number);
      }
    }
    put(totals, count, sum, 0, min, max);
  }

  @Override
  public void keepTagged(short[] tags, int rows, TagSet passing, long[] marks) {
    for (int first = 0; first < rows; first += Long.SIZE) {
      long kept = 0;
      for (long rest = marks[first >>> 6]; rest != 0; rest &= rest - 1) {
        int row = first(rest);
        kept |= (long) passing.verdict(Short.toUnsignedInt(tags[first + row])) << row;
      }
      marks[first >>> 6] = kept;
    }
  }

  @Override
  public long reaching(int[] ends, int at, int ranges, int mostLow, int leastHigh) {
    long found = 0;
    for (int i = 0; i < ranges; i++) {
      long misses = ((long) mostLow - ends[at + i]) | ((long) ends[at + ranges + i] - leastHigh);
      found |= (~misses >>> 63) << i;
    }
    return found;
  }

  @Override
  public long within(int[] ends, int at, int ranges, int least, int most) {
    long found = 0;
    for (int i = 0; i < ranges; i++) {
      long misses = ((long) ends[at + i] - least) | ((long) most - ends[at + ranges + i]);
      found |= (~misses >>> 63) << i;
    }
    return found;
  }

  @Override
  public void scanParts(
      int[] lons,
      int[] lats,
      long[] times,
      long[] values,
      int[] parts,
      int firstPart,
      int endPart,
      long[] limits,
      long[] totals) {
    put(totals, 0, 0, 0, 0, 0);
    for (int at = PART_WORDS * firstPart; at < PART_WORDS * endPart; at += PART_WORDS) {
      int tests = parts[at + PART_TESTS];
      for (int row = parts[at + PART_FROM]; row < parts[at + PART_UNTIL]; row++) {
        if (((tests & TESTS_LON) == 0 || isBetween(lons[row], limits, 0))
            && ((tests & TESTS_LAT) == 0 || isBetween(lats[row], limits, 2))
            && ((tests & TESTS_TIME) == 0 || isBetween(times[row], limits, 4))) {
          add(totals, values[row]);
        }
      }
    }
  }

  /** The first of some marks. The quick compiler's own count of zeros takes five branches. */
  static int first(long marks) {
    return FIRSTS[(int) (((marks & -marks) * DE_BRUIJN) >>> 58)];
  }

  private static boolean isBetween(long field, long[] limits, int at) {
    return field >= limits[at] && field <= limits[at + 1];
  }

  private static void add(long[] totals, long number) {
    totals[COUNT]++;
    totals[SUM] += number;
    totals[HIGH_HALVES] += number >> 32;
    if (number < totals[MIN]) {
      totals[MIN] = number;
    }
    if (number > totals[MAX]) {
      totals[MAX] = number;
    }
  }

  static void put(long[] totals, long count, long sum, long highHalves, long min, long max) {
    totals[COUNT] = count;
    totals[SUM] = sum;
    totals[HIGH_HALVES] = highHalves;
    totals[MIN] = count == 0 ? Long.MAX_VALUE : min;
    totals[MAX] = count == 0 ? Long.MIN_VALUE : max;
  }
}
