package io.gridfold.hot;

import java.util.Arrays;
import java.util.List;

/**
 * The rows of up to 256 consecutive bins of time, under one set of {@link Splits}. Each is held
 * twice. By leaf and then bin are its coordinates and value, so that a leaf on a box's edge is read
 * in a few long runs. By bin and then leaf are its time and value, so that the inside of a box at a
 * window's end is too. A table for each bin ties the two together, and adds up the rest.
 *
 * <p>A box with m rows costs about 4 sqrt(m / leaf's rows) leaves. A row takes about 10 bytes and
 * its value twice. {@link SlabWriter} fills it, and any thread may search a {@link View}.
 */
final class Slab {
  private static final int MOST_SAVED_BOXES = 2_048;

  /**
   * The slab when it had so many bins.
   *
   * @param whole no more will come
   */
  record View(Slab slab, int bins, boolean whole) {
    long untilMillis() {
      return slab.fromMillis + ((long) bins << slab.binBits);
    }
  }

  /** For each leaf, and one past the last: the totals of all earlier leaves in all earlier bins. */
  record Table(int[] counts, long[] sums, long[] highHalves) {
    /** A leaf's rows in the earlier bins. */
    int rank(int leaf) {
      return counts[leaf + 1] - counts[leaf];
    }

    int rows() {
      return counts[counts.length - 1];
    }
  }

  final long fromMillis;
  final int binBits;
  final int mostBins;
  final Splits splits;
  final ValueCode code;
  final Bounds bounds;
  final SavedBoxes saved;

  /** One before each bin, and one after the last. */
  final Table[] tables;

  final Pages pages;
  final Column narrowLons;
  final Column narrowLats;
  final Column wideLons;
  final Column wideLats;
  final Column leafValues;
  final ShortColumn binTimes;
  final Column binValues;
  final Column[] columns;

  /** Pairs of a least and a greatest number so far, which only widen: of each leaf, and part. */
  final long[] leafExtremes;

  final long[] partExtremes;

  /** Such a pair for each bin of each part. */
  final long[] binExtremes;

  Slab(HotShape shape, long fromMillis, int binBits, Splits splits, ValueCode code) {
    this.fromMillis = fromMillis;
    this.binBits = binBits;
    this.splits = splits;
    this.code = code;
    mostBins = shape.slabBins();
    int leaves = splits.leaves();
    int blockBits = Pages.blockBits(leaves, shape.pageBits());
    narrowLons = new ShortColumn(0, blockBits);
    narrowLats = new ShortColumn(1, blockBits);
    wideLons = new IntColumn(2, blockBits);
    wideLats = new IntColumn(3, blockBits);
    leafValues = Column.of(4, code.bytes(), blockBits);
    binTimes = new ShortColumn(5, blockBits);
    binValues = Column.of(6, code.bytes(), blockBits);
    columns = new Column[] {narrowLons, narrowLats, wideLons, wideLats, leafValues, binTimes, binValues};
    pages =
        new Pages(
            leaves,
            shape.pageBits(),
            blockBits,
            List.of(
                List.of(narrowLons, narrowLats, leafValues),
                List.of(wideLons, wideLats, leafValues)));
    bounds = new Bounds(leaves);
    saved = new SavedBoxes(Math.min(2 * leaves, MOST_SAVED_BOXES), mostBins);
    tables = new Table[mostBins + 1];
    tables[0] = newTable();
    leafExtremes = noExtremes(leaves);
    partExtremes = noExtremes(Bounds.parents(leaves));
    binExtremes = noExtremes(Bounds.parents(leaves) * mostBins);
  }

  Table newTable() {
    int entries = splits.leaves() + 1;
    return new Table(new int[entries], new long[entries], new long[code.isWide() ? entries : 0]);
  }

  Column lons(int leaf) {
    return splits.isWide(leaf) ? wideLons : narrowLons;
  }

  Column lats(int leaf) {
    return splits.isWide(leaf) ? wideLats : narrowLats;
  }

  /** Where a leaf's rows of one bin begin, by bin. One past the last leaf is where the bin ends. */
  int binPosition(int bin, int leaf) {
    return tables[bin].rows() + tables[bin + 1].counts[leaf] - tables[bin].counts[leaf];
  }

  private static long[] noExtremes(int pairs) {
    long[] extremes = new long[2 * pairs];
    Arrays.setAll(extremes, i -> i % 2 == 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
    return extremes;
  }
}
