package io.gridfold.hot;

import io.gridfold.cell.LeafRows;
import io.gridfold.cell.Run;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Work;
import io.gridfold.hot.memory.Epochs;
import io.gridfold.hot.slab.Bins;
import io.gridfold.hot.slab.BuildScratch;
import io.gridfold.hot.slab.Columns;
import io.gridfold.hot.slab.HotShape;
import io.gridfold.hot.slab.RowSort;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.SlabWriter;
import io.gridfold.hot.slab.Splits;
import io.gridfold.hot.slab.ValueCode;
import io.gridfold.reading.Box;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies a run's rows into a slab, but for those far from its usual times. One pass counts and
 * samples them, and a second writes a few bins at a time. The thread that makes it uses it.
 */
final class RunSlab {
  private static final long MOST_MILLIS = (long) HotShape.MOST_SLAB_BINS << Bins.MOST_BIN_BITS;
  private static final int BYTES_A_ROW = 10;
  private static final int PLACES_A_LEAF = 16;

  /** With fewer rows of a bin in each leaf, the tables would take over half a byte a row. */
  private static final int LEAF_ROWS_A_BIN = 16;

  /** Scanning so many rows costs about as much as coming to a leaf. */
  private static final int LEAF_ROWS = 192;

  private final Run run;
  private final HotShape shape;
  private final long fromMillis;
  private final int binBits;
  private final int depth;
  private final int[] binRows;
  private final long[] sample;
  private int sampled;
  private long surveyed;
  private boolean tagged;
  private long minE6 = Long.MAX_VALUE;
  private long maxE6 = Long.MIN_VALUE;
  private long stepE6 = ValueCode.WIDEST_STEP_E6;

  RunSlab(Run run, HotShape shape) {
    this.run = run;
    this.shape = shape;
    Box times = times(run);
    fromMillis = times.fromMillis();
    long millis = span(times);
    int bits = Bins.MOST_BIN_BITS;
    while (bits > Bins.STEP_BITS
        && millis <= (long) HotShape.MOST_SLAB_BINS << (bits - 1)
        && ((long) run.rows() << bits) / span(run.usualTimes()) > shape.binRows()) {
      bits--;
    }
    binBits = bits;
    binRows = new int[(int) Math.ceilDiv(millis, 1L << bits)];
    int leaves = run.rows() / Math.max(LEAF_ROWS, LEAF_ROWS_A_BIN * binRows.length);
    depth = Math.clamp(HotShape.bits(leaves), Slab.CELL_BITS, HotShape.MOST_DEPTH);
    sample = new long[Math.min(run.rows(), PLACES_A_LEAF << depth)];
  }

  /** Whether a slab can span the run's usual times, and would have rows enough to be quicker. */
  static boolean suits(Run run, HotShape shape) {
    return span(run.usualTimes()) <= MOST_MILLIS && run.rows() >= shape.leastRows() / 4;
  }

  /** About how much of the pool the slab would take. */
  static long bytes(Run run) {
    return (long) BYTES_A_ROW * run.rows();
  }

  /** The usual times, and up to as long again on each side. */
  private static Box times(Run run) {
    Box usual = run.usualTimes();
    long margin = Math.min(span(usual), (MOST_MILLIS - span(usual)) / 2);
    return run.bounds()
        .intersect(usual.during(usual.fromMillis() - margin, usual.untilMillis() + margin));
  }

  private static long span(Box times) {
    return times.untilMillis() - times.fromMillis();
  }

  /** Null if a bin would take too much heap. It keeps no block if it throws. */
  @Nullable SlabWriter build(Epochs readers) {
    read(0, binRows.length, this::survey);
    int mostRows =
        Math.max(2 * shape.mostBinRows(), Math.min(run.rows() / 4, HotShape.MOST_BIN_ROWS))
            + HotShape.PART_ROWS;
    if (Arrays.stream(binRows).anyMatch(rows -> rows > mostRows)) {
      return null;
    }
    ValueCode code = ValueCode.covering(sample, 0, minE6, maxE6, stepE6, 0);
    Splits splits = Splits.sparse(Arrays.copyOf(sample, sampled), depth);
    var slab =
        new Slab(
            new Slab.Kind(fromMillis, binBits, code, shape.savedBoxes(), binRows.length), splits);
    var writer = new SlabWriter(slab, readers, binRows.length, 0);
    try {
      for (int first = 0, end = 0; first < binRows.length; first = end) {
        int rows = binRows[end++];
        while (end < binRows.length && rows + binRows[end] <= 2 * shape.binRows()) {
          rows += binRows[end++];
        }
        write(first, end, rows, writer);
      }
      writer.finish();
      return writer;
    } catch (RuntimeException failure) {
      writer.blocks.retireAll();
      writer.sensors.drop(0, binRows.length);
      throw failure;
    }
  }

  private void read(int firstBin, int endBin, Consumer<LeafRows> action) {
    DamagedFileException.whileMapped(() -> {
      LeafRows.forEach(run, Box.ALL.during(millis(firstBin), millis(endBin)), action);
      return run;
    });
  }

  private long millis(int bin) {
    return fromMillis + ((long) bin << binBits);
  }

  private void survey(LeafRows leaf) {
    for (int row = 0; row < leaf.size(); row++) {
      long bin = (leaf.timesMillis()[row] - fromMillis) >> binBits;
      if (bin < 0 || bin >= binRows.length) {
        continue;
      }
      binRows[(int) bin]++;
      tagged |= leaf.tags()[row] != 0;
      long value = leaf.valuesE6()[row];
      minE6 = Math.min(minE6, value);
      maxE6 = Math.max(maxE6, value);
      while (value % stepE6 != 0) {
        stepE6 /= 10;
      }
      if (surveyed++ * sample.length >= (long) sampled * run.rows()) {
        sample[sampled++] = Splits.place(leaf.lonsE7()[row], leaf.latsE7()[row]);
      }
    }
  }

  private void write(int firstBin, int endBin, int rows, SlabWriter writer) {
    Work.ROW_FOLDED.count(rows);
    Slab slab = writer.slab();
    BuildScratch scratch = BuildScratch.get();
    Columns all = scratch.first.clear();
    all.makeRoom(rows);
    all.expectTags(tagged);
    read(firstBin, endBin, leaf -> append(leaf, millis(firstBin), millis(endBin), all));
    if (!slab.code.encode(all.values, all.size)) {
      throw new IllegalStateException(slab.code + " lacks a value from " + minE6 + " to " + maxE6);
    }
    slab.splits.route(all, depth);
    // No search reads the sensors, so their column holds the bins.
    for (int row = 0; row < all.size; row++) {
      all.sensors[row] = (int) ((all.times[row] - fromMillis) >> binBits);
    }
    var sort = new RowSort();
    sort.byKey(all.nodes, 0, all.size, Slab.CELL_BITS, depth - Slab.CELL_BITS);
    sort.again(all.sensors, all.size, 0, HotShape.bits(HotShape.MOST_SLAB_BINS));
    for (int bin = firstBin, from = 0; bin < endBin; from += binRows[bin++]) {
      Columns own = gather(all, sort.order, from, binRows[bin], scratch.second);
      writer.write(own, writer.cellRows(own), null, scratch);
    }
  }

  private static void append(LeafRows leaf, long from, long until, Columns to) {
    for (int row = 0; row < leaf.size(); row++) {
      long time = leaf.timesMillis()[row];
      if (time >= from && time < until) {
        to.lons[to.size] = (int) leaf.lonsE7()[row];
        to.lats[to.size] = (int) leaf.latsE7()[row];
        to.values[to.size] = leaf.valuesE6()[row];
        if (to.hasTags()) {
          to.tags[to.size] = (char) leaf.tags()[row];
        }
        to.times[to.size++] = time;
      }
    }
  }

  private static Columns gather(Columns all, int[] order, int from, int count, Columns to) {
    to.clear().makeRoom(count);
    to.expectTags(all.hasTags());
    for (; to.size < count; to.size++) {
      int row = order[from + to.size];
      to.lons[to.size] = all.lons[row];
      to.lats[to.size] = all.lats[row];
      to.times[to.size] = all.times[row];
      to.values[to.size] = all.values[row];
      if (to.hasTags()) {
        to.tags[to.size] = all.tags[row];
      }
      to.nodes[to.size] = all.nodes[row];
    }
    return to;
  }
}
