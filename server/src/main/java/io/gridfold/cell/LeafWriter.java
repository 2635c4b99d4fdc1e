package io.gridfold.cell;

import java.util.Arrays;

/** Writes what {@link Leaf} reads. One thread uses it. */
final class LeafWriter {
  private static final long ROW_MASK = Shape.MAX_LEAF_ROWS - 1;

  private final Draft draft;
  private final Image.Writer out;
  private final int sensorBits;
  private final long[][] fields;
  private final int[] hashes;
  private final long[] order;
  private final long[] numbers;
  private final long[] planes;

  LeafWriter(Draft draft, Image.Writer out, int leafRows) {
    this.draft = draft;
    this.out = out;
    sensorBits = Dictionary.codeBits(draft.sensors().size());
    fields = new long[Leaf.COLUMNS][leafRows];
    hashes = new int[leafRows];
    order = new long[leafRows];
    numbers = new long[64 * Planes.strips(leafRows)];
    planes = Image.buffer(numbers.length + 1);
  }

  /** Writes some of the draft's rows as a leaf, and adds its cell to its siblings. */
  void write(int[] draftRows, int from, int until, Cells siblings) {
    int rows = until - from;
    gather(draftRows, from, rows);
    Summary summary = summarize(rows);
    sort(summary, rows);
    int offset = out.offset();
    long step = commonStep(summary.min, rows);
    int valueBits = Planes.bits((summary.max - summary.min) / step);
    column(Leaf.LON, rows, summary.lonMin, summary.lonMax, 1);
    column(Leaf.VALUE, rows, summary.min, summary.max, step);
    column(Leaf.LAT, rows, summary.latMin, summary.latMax, 1);
    column(Leaf.TIME, rows, summary.timeMin, summary.timeMax, 1);
    column(Leaf.SENSOR, rows, 0, (1L << sensorBits) - 1, 1);
    siblings.add(summary, offset, 0, valueBits);
  }

  private void gather(int[] draftRows, int from, int rows) {
    for (int row = 0; row < rows; row++) {
      int source = draftRows[from + row];
      fields[Leaf.LON][row] = Pairs.high(draft.place(source));
      fields[Leaf.LAT][row] = Pairs.low(draft.place(source));
      fields[Leaf.TIME][row] = draft.time(source);
      fields[Leaf.VALUE][row] = draft.value(source);
      fields[Leaf.SENSOR][row] = draft.sensorCode(source);
      hashes[row] = draft.hash(source);
    }
  }

  private Summary summarize(int rows) {
    var summary = new Summary();
    for (int row = 0; row < rows; row++) {
      long value = fields[Leaf.VALUE][row];
      summary.cover(
          (int) fields[Leaf.LON][row], (int) fields[Leaf.LAT][row], fields[Leaf.TIME][row]);
      summary.coverContent(hashes[row], value);
      summary.add(1, value >> 63, value);
    }
    return summary;
  }

  /** Sorts by the leading bits of time and hash, then puts right what those leave open. */
  private void sort(Summary summary, int rows) {
    long[] times = fields[Leaf.TIME];
    int timeBits = Planes.bits(summary.timeMax - summary.timeMin);
    for (int row = 0; row < rows; row++) {
      long hash = ((long) hashes[row] - Integer.MIN_VALUE) << 31;
      long key = (times[row] - summary.timeMin) << (63 - timeBits) | hash >>> timeBits;
      order[row] = (key & ~ROW_MASK) | row;
    }
    Arrays.sort(order, 0, rows);
    for (int sorted = 0; sorted < rows; sorted++) {
      int row = (int) (order[sorted] & ROW_MASK);
      int at = sorted;
      for (; at > 0 && before(row, (int) order[at - 1]); at--) {
        order[at] = order[at - 1];
      }
      order[at] = row;
    }
  }

  private boolean before(int row, int other) {
    long[] times = fields[Leaf.TIME];
    return times[row] < times[other] || (times[row] == times[other] && hashes[row] < hashes[other]);
  }

  private long commonStep(long min, int rows) {
    long step = 0;
    for (int row = 0; row < rows && step != 1; row++) {
      for (long other = fields[Leaf.VALUE][row] - min; other != 0; ) {
        long rest = step == 0 ? other : other % step;
        other = rest == 0 ? 0 : step;
        step = rest == 0 ? step : rest;
      }
    }
    return Math.max(step, 1);
  }

  private void column(int column, int rows, long min, long max, long step) {
    long[] source = fields[column];
    for (int row = 0; row < rows; row++) {
      long distance = source[(int) order[row]] - min;
      numbers[row] = step == 1 ? distance : distance / step;
    }
    int strips = Planes.strips(rows);
    int bits = Planes.bits((max - min) / step);
    Arrays.fill(numbers, rows, 64 * strips, 0);
    Planes.pack(numbers, strips, bits, planes);
    planes[bits * strips] = step;
    out.block(planes, bits * strips + (column == Leaf.VALUE ? 1 : 0));
  }
}
