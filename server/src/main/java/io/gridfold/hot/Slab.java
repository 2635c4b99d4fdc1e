package io.gridfold.hot;

import java.util.Arrays;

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

  final long fromMillis;
  final int binBits;
  final int mostBins;
  final Splits splits;
  final ValueCode code;
  final Bounds bounds;
  final SavedBoxes saved;

  final Memory memory;

  /** Each page has its rows' longitudes, then their values, then their latitudes. */
  final Pages leafPages;

  /** The pages of one leaf that has all the rows, each with their times and then their values. */
  final Pages binPages;

  /** The address of the {@link Table} before each bin, and after the last. */
  final int[] tables;

  /** The rows before each bin. */
  final int[] binStarts;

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
    memory = new Memory(256L * leaves);
    leafPages = new Pages(memory, leaves, shape.pageBits());
    binPages = new Pages(memory, 1, shape.pageBits());
    binStarts = new int[mostBins + 1];
    bounds = new Bounds(leaves);
    saved = new SavedBoxes(Math.min(2 * leaves, MOST_SAVED_BOXES), mostBins);
    tables = new int[mostBins + 1];
    tables[0] = newTable();
    leafExtremes = noExtremes(leaves);
    partExtremes = noExtremes(Bounds.parents(leaves));
    binExtremes = noExtremes(Bounds.parents(leaves) * mostBins);
  }

  int newTable() {
    return memory.allocate((splits.leaves() + 1) * Table.entryBytes(code));
  }

  Table table(int bin) {
    return new Table(memory.chunk(tables[bin]), tables[bin], Table.entryBytes(code));
  }

  /** The size of each of a leaf's coordinates. */
  int placeBytes(int leaf) {
    return splits.isWide(leaf) ? Integer.BYTES : Short.BYTES;
  }

  int values(int leaf, int page) {
    return page + placeBytes(leaf) * leafPages.rows;
  }

  int lats(int leaf, int page) {
    return values(leaf, page) + code.bytes() * leafPages.rows;
  }

  int binValues(int page) {
    return page + Short.BYTES * binPages.rows;
  }

  private static long[] noExtremes(int pairs) {
    long[] extremes = new long[2 * pairs];
    Arrays.setAll(extremes, i -> i % 2 == 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
    return extremes;
  }
}
