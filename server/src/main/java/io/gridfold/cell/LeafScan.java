package io.gridfold.cell;

import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;

/**
 * Adds up leaves that edges cross. Each edge divides a mask of the rows, and each bucket's mask
 * selects from the values' planes, so no row is unpacked. One thread uses it.
 */
final class LeafScan {
  /** A leaf that spreads over more buckets than this is unpacked instead of masked for each. */
  private static final int MAX_MASKED_BUCKETS = 128;

  private static final int[] COLUMNS = {Leaf.LON, Leaf.LAT, Leaf.TIME};

  private final BucketTotals question;
  private final Totals totals;
  private final Axis[] axes;
  private final Scratch scratch = Scratch.get();

  /** On each axis, the intervals of the leaf's two bounds. */
  private final int[] firsts = new int[3];

  private final int[] lasts = new int[3];

  LeafScan(BucketTotals question) {
    this.question = question;
    totals = question.totals;
    axes = new Axis[] {question.lons, question.lats, question.times};
  }

  /** Names the columns that a scan will read. A region's edge needs both coordinates. */
  void want(Run run, Cells cells, int cell, boolean crossed, Prefetch blocks) {
    Leaf leaf = scratch.leaf;
    leaf.open(run, cells, cell);
    locate(cells, cell);
    leaf.want(
        crossed || firsts[0] < lasts[0],
        crossed || firsts[1] < lasts[1],
        firsts[2] < lasts[2],
        blocks);
  }

  void add(Run run, Cells cells, int cell) {
    Leaf leaf = scratch.leaf;
    leaf.open(run, cells, cell);
    totals.addWork(0, leaf.rows(), 0);
    if (locate(cells, cell) > MAX_MASKED_BUCKETS) {
      addEachRow(0, allRows());
    } else {
      divide(2, rowsInBox(), 0, cells.min(cell), cells.max(cell));
    }
  }

  /** As {@link #add}, for the places of a selection that cross the leaf and those that cover it. */
  void addSelected(Run run, Cells cells, int cell, long crossing, long covering) {
    Leaf leaf = scratch.leaf;
    leaf.open(run, cells, cell);
    totals.addWork(0, leaf.rows(), 0);
    boolean masked = locate(cells, cell) <= MAX_MASKED_BUCKETS;
    long[] matching = rowsInBox();
    Selection selection = question.selection;
    long least = Math.max(cells.min(cell), selection.minE6());
    long greatest = Math.min(cells.max(cell), selection.maxE6());
    if (!selection.takesAll(cells.min(cell), cells.max(cell))) {
      leaf.keepValues(least, greatest, matching);
    }
    if (Planes.count(matching, leaf.strips()) == 0) {
      return;
    }
    if (crossing != 0) {
      leaf.decode(scratch.points);
    }
    long[] mask = scratch.masks[4];
    for (long rest = crossing | covering; rest != 0; rest &= rest - 1) {
      int place = Long.numberOfTrailingZeros(rest);
      System.arraycopy(matching, 0, mask, 0, leaf.strips() + Planes.PADDING);
      if ((crossing >>> place & 1) != 0) {
        selection.regions().get(place).keep(cells.extent(cell), scratch.points, mask);
      }
      if (masked) {
        divide(2, mask, place, least, greatest);
      } else {
        addEachRow(place, mask);
      }
    }
  }

  private long[] allRows() {
    long[] mask = scratch.masks[3];
    Planes.first(scratch.leaf.rows(), scratch.leaf.strips(), mask);
    return mask;
  }

  /** Leaves the edges of a grid to {@link #divide}. */
  private long[] rowsInBox() {
    long[] mask = allRows();
    if (question.onePlace) {
      keepInside(0, mask);
      keepInside(1, mask);
    }
    return mask;
  }

  /** Drops the rows outside an axis's one interval. */
  private void keepInside(int axis, long[] mask) {
    if (firsts[axis] < lasts[axis]) {
      scratch.leaf.keepBetween(COLUMNS[axis], axes[axis].edge(0), axes[axis].edge(1), mask);
    }
  }

  /** Returns how many buckets a cell touches, those outside the search included. */
  private long locate(Cells cells, int cell) {
    return locate(0, cells.lonMin(cell), cells.lonMax(cell))
        * locate(1, cells.latMin(cell), cells.latMax(cell))
        * locate(2, cells.timeMin(cell), cells.timeMax(cell));
  }

  private long locate(int axis, long min, long max) {
    firsts[axis] = axes[axis].interval(min);
    lasts[axis] = axes[axis].interval(max);
    return 1L + lasts[axis] - firsts[axis];
  }

  private void addEachRow(int place, long[] mask) {
    Leaf leaf = scratch.leaf;
    long[] lon = leaf.decode(Leaf.LON);
    long[] value = leaf.decode(Leaf.VALUE);
    long[] lat = leaf.decode(Leaf.LAT);
    long[] time = leaf.decode(Leaf.TIME);
    for (int row = 0; row < leaf.rows(); row++) {
      if ((mask[row >>> 6] >>> row & 1) != 0) {
        question.add(place, (int) lon[row], (int) lat[row], time[row], value[row]);
      }
    }
  }

  /**
   * Divides the leaf's masked rows among the intervals of one axis, then of those before it. Their
   * values lie between two bounds.
   */
  private void divide(int axis, long[] rest, int outerBucket, long least, long greatest) {
    Axis edges = axes[axis];
    for (int interval = firsts[axis]; interval <= lasts[axis]; interval++) {
      long[] rows = rest;
      if (interval < lasts[axis]) {
        rows = scratch.masks[axis];
        scratch.leaf.takeBelow(COLUMNS[axis], edges.edge(interval + 1), rest, rows);
      }
      if (interval < 0 || interval == edges.intervals()) {
        continue;
      }
      int bucket = outerBucket * edges.intervals() + interval;
      if (axis == 0 || question.onePlace) {
        addMasked(rows, bucket, least, greatest);
      } else {
        divide(axis - 1, rows, bucket, least, greatest);
      }
    }
  }

  private void addMasked(long[] mask, int bucket, long least, long greatest) {
    Leaf leaf = scratch.leaf;
    int strips = leaf.strips();
    int count = Planes.count(mask, strips);
    if (count == 0) {
      return;
    }
    long[] planes = leaf.planes(Leaf.VALUE);
    int bits = leaf.bits(Leaf.VALUE);
    long base = leaf.base(Leaf.VALUE);
    long step = leaf.valueStep();
    // Most leaves cannot better the bucket's extremes, and need not be searched for theirs.
    boolean first = totals.count(bucket) == 0;
    long min = totals.minE6(bucket);
    long max = totals.maxE6(bucket);
    if (first || least < min) {
      min = base + step * Planes.extreme(planes, strips, bits, mask, false);
    }
    if (first || greatest > max) {
      max = base + step * Planes.extreme(planes, strips, bits, mask, true);
    }
    var sum = new Summary();
    sum.add(count, Math.multiplyHigh(count, base), count * base);
    for (int bit = 0; bit < bits; bit += 32) {
      long steps = Planes.sum(planes, strips, bit, Math.min(bits, bit + 32), mask);
      sum.add(0, Math.multiplyHigh(steps, step << bit), steps * (step << bit));
    }
    totals.add(bucket, count, sum.sumHigh, sum.sumLow, min, max);
  }
}
