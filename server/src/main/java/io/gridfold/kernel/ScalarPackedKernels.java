package io.gridfold.kernel;

/** The loops of the hot index, a row at a time. */
final class ScalarPackedKernels implements PackedKernels {
  @Override
  public void scan(long[] scans, int firstScan, int endScan, int filters, long[] totals) {
    put(totals, 0, 0, 0, 0, 0);
    for (int at = SCAN_WORDS * firstScan; at < SCAN_WORDS * endScan; at += SCAN_WORDS) {
      for (long row = scans[at + FROM]; row < scans[at + UNTIL]; row++) {
        if (passes(scans, at + FIRST_FILTER, row)
            && (filters < 2 || passes(scans, at + SECOND_FILTER, row))) {
          add(totals, Packed.get(scans[at + NUMBERS], row));
        }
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
      for (long row = scans[at + FROM]; row < scans[at + UNTIL]; row++) {
        if (passing.verdict((int) Packed.get(scans[at + TAGS], row)) != 0
            && (filters < 1 || passes(scans, at + FIRST_FILTER, row))
            && (filters < 2 || passes(scans, at + SECOND_FILTER, row))) {
          long number = Packed.get(scans[at + NUMBERS], row);
          if (number >= least && number <= most) {
            add(totals, number);
          }
        }
      }
    }
  }

  private static boolean passes(long[] scans, int filter, long row) {
    long beyond = Packed.get(scans[filter + COLUMN], row) - scans[filter + LEAST];
    return (beyond & 0xFFFF_FFFFL) <= (scans[filter + MORE] & 0xFFFF_FFFFL);
  }

  @Override
  public long sum(long column, int from, int until) {
    long sum = 0;
    for (int row = from; row < until; row++) {
      sum += Packed.get(column, row);
    }
    return sum;
  }

  @Override
  public long sumMarked(long column, int rows, long[] marks, int firstWord) {
    long sum = 0;
    for (int row = 0; row < rows; row++) {
      if (((marks[firstWord + (row >>> 6)] >>> row) & 1) != 0) {
        sum += Packed.get(column, row);
      }
    }
    return sum;
  }

  @Override
  public void addMarked(long column, int from, int until, long[] marks, long[] totals) {
    put(totals, 0, 0, 0, 0, 0);
    for (int row = from; row < until; row++) {
      if (((marks[row >>> 6] >>> row) & 1) != 0) {
        add(totals, Packed.get(column, row));
      }
    }
  }

  @Override
  public void markBelow(long column, int rows, long limit, long[] marks) {
    for (int first = 0; first < rows; first += Long.SIZE) {
      long word = 0;
      for (int row = first; row < first + Long.SIZE && row < rows; row++) {
        word |= (Packed.get(column, row) < limit ? 1L : 0) << row;
      }
      marks[first >>> 6] = word;
    }
  }

  @Override
  public void unpack(long column, int rows, int origin, int[] into) {
    for (int row = 0; row < rows; row++) {
      into[row] = origin + (int) Packed.get(column, row);
    }
  }

  @Override
  public void unpack(long column, int rows, short[] into) {
    for (int row = 0; row < rows; row++) {
      into[row] = (short) Packed.get(column, row);
    }
  }

  @Override
  public void addMarked(
      short[] numbers, int width, int firstWord, int endWord, long[] marks, long[] totals) {
    put(totals, 0, 0, 0, 0, 0);
    for (int word = firstWord; word < endWord; word++) {
      for (long rest = marks[word]; rest != 0; rest &= rest - 1) {
        add(totals, numbers[Long.SIZE * word + Long.numberOfTrailingZeros(rest)]);
      }
    }
  }

  @Override
  public void keepTagged(short[] tags, int rows, TagSet passing, long[] marks) {
    for (int first = 0; first < rows; first += Long.SIZE) {
      long kept = 0;
      for (long rest = marks[first >>> 6]; rest != 0; rest &= rest - 1) {
        int row = Long.numberOfTrailingZeros(rest);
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
