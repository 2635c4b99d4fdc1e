package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Totals;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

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

  public Search(Box clip, Buckets buckets, Totals totals) {
    box = clip.intersect(buckets.bounds());
    this.buckets = buckets;
    this.totals = totals;
    lons = Axis.of(buckets.lonEdgesE7(), box.lonFromE7(), box.lonUntilE7());
    lats = Axis.of(buckets.latEdgesE7(), box.latFromE7(), box.latUntilE7());
    times = new Axis(buckets.timeEdgesMillis(), box.fromMillis(), box.untilMillis());
    axes = new Axis[] {lons, lats, times};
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
    if (box.overlaps(run.bounds())) {
      visit(run, run.slabs(), 0);
    }
  }

  private void visit(Run run, Cells cells, int depth) {
    for (int cell = 0; cell < cells.size(); cell++) {
      if (!cells.overlaps(cell, box)) {
        continue;
      }
      long spread =
          locate(0, cells.lonMin(cell), cells.lonMax(cell))
              * locate(1, cells.latMin(cell), cells.latMax(cell))
              * locate(2, cells.timeMin(cell), cells.timeMax(cell));
      if (spread == 1) {
        cells.addTo(cell, totals, buckets.index(firsts[0], firsts[1], firsts[2]));
        totals.addWork(1, 0, 0);
      } else if (cells.children(cell) > 0) {
        visit(run, scratch.level(depth).readChildren(run.image(), cells, cell), depth + 1);
      } else {
        Leaf leaf = scratch.leaf;
        leaf.open(run, cells, cell);
        totals.addWork(0, leaf.rows(), 0);
        if (spread > MAX_MASKED_BUCKETS) {
          addEachRow(leaf);
        } else {
          Planes.first(leaf.rows(), leaf.strips(), scratch.masks[3]);
          divide(2, scratch.masks[3], 0, cells.max(cell));
        }
      }
    }
  }

  /** Returns how many intervals the bounds touch, those outside the axis included. */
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
