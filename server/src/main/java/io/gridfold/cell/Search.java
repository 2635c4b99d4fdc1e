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
    int[] found = scratch.leafRows;
    for (int from = 0; from < rows.size(); from += found.length) {
      int count = findInPlace(rows, from, Math.min(rows.size(), from + found.length), found);
      long seen = 0;
      for (int i = 0; i < count; i++) {
        seen += rows.timeMillis()[found[i]] + rows.valueE6()[found[i]];
      }
      scratch.touched += seen;
      for (int i = 0; i < count; i++) {
        int row = found[i];
        add(rows.lonE7()[row], rows.latE7()[row], rows.timeMillis()[row], rows.valueE6()[row]);
      }
    }
    totals.addWork(0, rows.size(), rows.size());
  }

  /** Lists the rows that may be in the box's place. The comparing has no branch to mispredict. */
  private int findInPlace(Rows rows, int from, int until, int[] found) {
    int[] masks = scratch.laneMasks;
    int vectors = (until - from) / INTS.length();
    for (int vector = 0; vector < vectors; vector++) {
      IntVector lon = IntVector.fromArray(INTS, rows.lonE7(), from + vector * INTS.length());
      IntVector lat = IntVector.fromArray(INTS, rows.latE7(), from + vector * INTS.length());
      masks[vector] =
          (int)
              lon.compare(VectorOperators.GE, box.lonFromE7())
                  .and(lon.lt(box.lonUntilE7()))
                  .and(lat.compare(VectorOperators.GE, box.latFromE7()))
                  .and(lat.lt(box.latUntilE7()))
                  .toLong();
    }
    int count = 0;
    for (int vector = 0; vector < vectors; vector++) {
      for (int lanes = masks[vector]; lanes != 0; lanes &= lanes - 1) {
        found[count++] = from + vector * INTS.length() + Integer.numberOfTrailingZeros(lanes);
      }
    }
    for (int row = from + vectors * INTS.length(); row < until; row++) {
      found[count++] = row;
    }
    return count;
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
    int crossed = 0;
    for (int slab = 0; slab < slabs.size(); slab++) {
      if (slabs.overlaps(slab, box) && !summarize(slabs, slab) && !recall(run, slab)) {
        crossed |= 1 << slab;
      }
    }
    descend(run, crossed);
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
      new Search(box, Buckets.of(box), own, null).descend(run, 1 << slab);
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

  /**
   * Goes down some slabs level by level, in batches. Waiting for memory is the main cost, and a
   * batch's blocks are all fetched at once.
   */
  private void descend(Run run, int slabs) {
    Cells first = scratch.batch(0).clear();
    for (int rest = slabs; rest != 0; rest &= rest - 1) {
      first.add(run.slabs(), Integer.numberOfTrailingZeros(rest));
    }
    enter(run, 0);
  }

  /** Adds a batch of cells that edges cross. */
  private void enter(Run run, int depth) {
    Cells batch = scratch.batch(depth);
    if (batch.size() == 0) {
      return;
    }
    prefetch(run, batch);
    Cells next = scratch.batch(depth + 1).clear();
    for (int cell = 0; cell < batch.size(); cell++) {
      if (batch.children(cell) == 0) {
        addLeaf(run, batch, cell);
        continue;
      }
      Cells children = scratch.level(0).readChildren(run.image(), batch, cell);
      for (int child = 0; child < children.size(); child++) {
        if (children.overlaps(child, box) && !summarize(children, child)) {
          next.add(children, child);
        }
      }
      if (next.size() > Scratch.BATCH_CELLS - Cells.MAX) {
        enter(run, depth + 1);
        next.clear();
      }
    }
    enter(run, depth + 1);
  }

  private void prefetch(Run run, Cells batch) {
    Prefetch blocks = scratch.prefetch;
    Leaf leaf = scratch.leaf;
    for (int cell = 0; cell < batch.size(); cell++) {
      if (batch.children(cell) > 0) {
        batch.wantChildren(cell, blocks);
        continue;
      }
      locate(batch, cell);
      leaf.open(run, batch, cell);
      leaf.want(Leaf.VALUE, blocks);
      for (int axis = 0; axis < COLUMNS.length; axis++) {
        if (firsts[axis] < lasts[axis]) {
          leaf.want(COLUMNS[axis], blocks);
        }
      }
    }
    scratch.touched += blocks.fetch(run.image());
  }

  private void addLeaf(Run run, Cells cells, int cell) {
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
