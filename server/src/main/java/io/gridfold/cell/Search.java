package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Totals;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * Adds up parts for one question, in one descent for all its buckets. A cell that lies within one
 * bucket gives its summary, and only leaves that an edge crosses are read. The thread that makes it
 * uses it.
 */
public final class Search {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

  /** A leaf that spreads over more buckets than this is unpacked instead of masked for each. */
  private static final int MAX_MASKED_BUCKETS = 32;

  private static final int[] COLUMNS = {Leaf.LON, Leaf.LAT, Leaf.TIME};

  private final Box box;
  private final Buckets buckets;
  private final Totals totals;
  private final Axis lons;
  private final Axis lats;
  private final Axis times;
  private final Axis[] axes;
  private final Scratch scratch = Scratch.get();

  /** On each axis, the intervals of the present cell's two bounds. */
  private final int[] firsts = new int[3];

  private final int[] lasts = new int[3];

  /**
   * Where totals are remembered, if this search is for one place that has been asked for lately.
   */
  private final @Nullable Partials partials;

  public Search(Box clip, Buckets buckets, Totals totals, @Nullable Partials known) {
    box = clip.intersect(buckets.bounds());
    this.buckets = buckets;
    this.totals = totals;
    lons = Axis.of(buckets.lonEdgesE7(), box.lonFromE7(), box.lonUntilE7());
    lats = Axis.of(buckets.latEdgesE7(), box.latFromE7(), box.latUntilE7());
    times = new Axis(buckets.timeEdgesMillis(), box.fromMillis(), box.untilMillis());
    axes = new Axis[] {lons, lats, times};
    boolean onePlace = buckets.columns() == 1 && buckets.rows() == 1;
    partials = known != null && onePlace && known.isRepeated(box) ? known : null;
  }

  void add(Rows rows, Box bounds) {
    if (!box.overlaps(bounds)) {
      return;
    }
    int row = 0;
    for (; row < INTS.loopBound(rows.size()); row += INTS.length()) {
      IntVector lon = IntVector.fromArray(INTS, rows.lonE7(), row);
      IntVector lat = IntVector.fromArray(INTS, rows.latE7(), row);
      long inside =
          lon.compare(VectorOperators.GE, box.lonFromE7())
              .and(lon.lt(box.lonUntilE7()))
              .and(lat.compare(VectorOperators.GE, box.latFromE7()))
              .and(lat.lt(box.latUntilE7()))
              .toLong();
      for (; inside != 0; inside &= inside - 1) {
        add(rows, row + Long.numberOfTrailingZeros(inside));
      }
    }
    for (; row < rows.size(); row++) {
      add(rows, row);
    }
    totals.addWork(0, rows.size(), rows.size());
  }

  private void add(Rows rows, int row) {
    add(rows.lonE7()[row], rows.latE7()[row], rows.timeMillis()[row], rows.valueE6()[row]);
  }

  private void add(int lon, int lat, long time, long value) {
    if (box.contains(lon, lat, time)) {
      totals.add(
          buckets.index(lons.interval(lon), lats.interval(lat), times.interval(time)), value);
    }
  }

  void add(Run run) {
    if (!box.overlaps(run.bounds())) {
      return;
    }
    Cells slabs = run.slabs();
    for (int slab = 0; slab < slabs.size(); slab++) {
      if (slabs.overlaps(slab, box) && !summarize(slabs, slab) && !recall(run, slab)) {
        enter(run, slabs, slab, 0);
      }
    }
  }

  /** Adds a slab that lies within one span through the remembered totals, if it can. */
  private boolean recall(Run run, int slab) {
    if (partials == null || run.firstSlabNumber() == 0 || firsts[2] != lasts[2]) {
      return false;
    }
    long number = run.firstSlabNumber() + slab;
    if (partials.addKnown(number, box, totals, firsts[2])) {
      totals.addWork(1, 0, 0);
    } else {
      var own = new Totals(1);
      var search = new Search(box, Buckets.of(box), own, null);
      search.enter(run, run.slabs(), slab, 0);
      partials.remember(number, box, own);
      totals.add(firsts[2], own, 0);
      totals.addWork(own.cellsSummarized(), own.rowsScanned(), 0);
    }
    return true;
  }

  /** Takes the summary of a cell that overlaps the search, if it lies within one bucket. */
  private boolean summarize(Cells cells, int cell) {
    if (locate(cells, cell) > 1) {
      return false;
    }
    cells.addTo(cell, totals, buckets.index(firsts[0], firsts[1], firsts[2]));
    totals.addWork(1, 0, 0);
    return true;
  }

  /** Adds a cell that an edge crosses. */
  private void enter(Run run, Cells cells, int cell, int depth) {
    if (cells.children(cell) > 0) {
      visit(run, scratch.level(depth).readChildren(run.image(), cells, cell), depth + 1);
      return;
    }
    Leaf leaf = scratch.leaf;
    leaf.open(run, cells, cell);
    totals.addWork(0, leaf.rows(), 0);
    if (locate(cells, cell) > MAX_MASKED_BUCKETS) {
      addEachRow(leaf);
    } else {
      Planes.first(leaf.rows(), leaf.strips(), scratch.masks[3]);
      divide(2, scratch.masks[3], 0, cells.max(cell));
    }
  }

  /** Starts fetching all the crossed cells before it enters any: waiting for memory is the cost. */
  private void visit(Run run, Cells cells, int depth) {
    int crossed = 0;
    long seen = 0;
    for (int cell = 0; cell < cells.size(); cell++) {
      if (cells.overlaps(cell, box) && !summarize(cells, cell)) {
        crossed |= 1 << cell;
        seen += touch(run, cells, cell);
      }
    }
    scratch.touched += seen;
    for (; crossed != 0; crossed &= crossed - 1) {
      enter(run, cells, Integer.numberOfTrailingZeros(crossed), depth);
    }
  }

  private long touch(Run run, Cells cells, int cell) {
    if (cells.children(cell) > 0) {
      return cells.touchChildren(run.image(), cell);
    }
    Leaf leaf = scratch.leaf;
    leaf.open(run, cells, cell);
    long seen = leaf.touch(Leaf.VALUE);
    for (int axis = 0; axis < COLUMNS.length; axis++) {
      seen += firsts[axis] == lasts[axis] ? 0 : leaf.touch(COLUMNS[axis]);
    }
    return seen;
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

  private void addEachRow(Leaf leaf) {
    long[] lon = leaf.decode(Leaf.LON);
    long[] value = leaf.decode(Leaf.VALUE);
    long[] lat = leaf.decode(Leaf.LAT);
    long[] time = leaf.decode(Leaf.TIME);
    for (int row = 0; row < leaf.rows(); row++) {
      add((int) lon[row], (int) lat[row], time[row], value[row]);
    }
  }

  /** Divides the leaf's masked rows among the intervals of one axis, then of those before it. */
  private void divide(int axis, long[] rest, int outerBucket, long leafMax) {
    if (axis < 0) {
      addMasked(rest, outerBucket, leafMax);
      return;
    }
    Axis edges = axes[axis];
    for (int interval = firsts[axis]; interval <= lasts[axis]; interval++) {
      long[] rows = rest;
      if (interval < lasts[axis]) {
        rows = scratch.masks[axis];
        scratch.leaf.takeBelow(COLUMNS[axis], edges.edge(interval + 1), rest, rows);
      }
      if (interval >= 0 && interval < edges.intervals()) {
        divide(axis - 1, rows, outerBucket * edges.intervals() + interval, leafMax);
      }
    }
  }

  private void addMasked(long[] mask, int bucket, long leafMax) {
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
    if (first || base < min) {
      min = base + step * Planes.extreme(planes, strips, bits, mask, false);
    }
    if (first || leafMax > max) {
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
