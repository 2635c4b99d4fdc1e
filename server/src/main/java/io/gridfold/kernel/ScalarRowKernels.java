package io.gridfold.kernel;

/** The scalar form. It compares by sign bits, since a branch would often be mispredicted. */
final class ScalarRowKernels implements RowKernels {
  @Override
  public void markBelow(int[] fields, int from, int rows, int limit, long[] marks) {
    for (int first = 0; first < rows; first += Long.SIZE) {
      long word = 0;
      for (int at = from + Math.min(rows, first + Long.SIZE) - 1; at >= from + first; at--) {
        word += word + (((long) fields[at] - limit) >>> 63);
      }
      marks[first >>> 6] = word;
    }
  }

  @Override
  public void markBelow(long[] fields, int from, int rows, long limit, long[] marks) {
    for (int first = 0; first < rows; first += Long.SIZE) {
      long word = 0;
      for (int at = from + Math.min(rows, first + Long.SIZE) - 1; at >= from + first; at--) {
        long field = fields[at];
        long difference = field - limit;
        long overflow = (field ^ limit) & (field ^ difference);
        word += word + ((difference ^ overflow) >>> 63);
      }
      marks[first >>> 6] = word;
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
    long left = 0;
    for (int word = 0; word < words; word++) {
      int first = from + Long.SIZE * word;
      long outside = 0;
      for (int at = first + Long.SIZE - 1; at >= first; at--) {
        long lon = lons[at];
        long lat = lats[at];
        outside += outside + (((lon - west) | (east - lon) | (lat - south) | (north - lat)) >>> 63);
      }
      marks[word] &= ~outside;
      left |= marks[word];
    }
    return left != 0;
  }

  @Override
  public void total(long[] values, int from, int rows, long[] marks, long[] totals) {
    long sum = 0;
    long highHalves = 0;
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int first = 0; first < rows; first += Long.SIZE) {
      for (long rest = marks[first >>> 6]; rest != 0; rest &= rest - 1) {
        long value = values[from + first + Long.numberOfTrailingZeros(rest)];
        sum += value;
        highHalves += value >> 32;
        min = Math.min(min, value);
        max = Math.max(max, value);
      }
    }
    totals[0] = sum;
    totals[1] = highHalves;
    totals[2] = min;
    totals[3] = max;
  }

  @Override
  public void stepPast(int[] fields, int rows, int[] lines, int count, int stride, int[] offsets) {
    for (int row = 0; row < rows; row++) {
      for (int i = 0; i < count; i++) {
        offsets[row] += stride & ~(int) (((long) fields[row] - lines[i]) >> 63);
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
    return setEachAside(keys, rows, from, until, left, right, pivot, laterKeys, laterRows, later);
  }

  /**
   * It writes each row to both sides and keeps one. Swapping in place would make each load wait for
   * the last store.
   */
  static int setEachAside(
      long[] keys,
      int[] rows,
      int from,
      int until,
      int left,
      int right,
      long pivot,
      long[] laterKeys,
      int[] laterRows,
      int laterBefore) {
    int later = laterBefore;
    for (int i = from; i < until; i++) {
      long key = keys[i];
      int row = rows[i];
      keys[i - later] = key;
      rows[i - later] = row;
      laterKeys[later] = key;
      laterRows[later] = row;
      later += (int) ((pivot - 1 - (key << left >> right)) >>> 63);
    }
    return later;
  }
}
