package io.gridfold.hot;

import io.gridfold.region.Extent;

/**
 * Totals of the crossed cells in the whole bins of intervals. Two tables give the counts and sums
 * of the leaves inside the box, and the ranks to scan of those on its edge. The extremes of the
 * inside leaves are left to {@link ExtremeSearch}. One thread uses it at a time.
 */
final class CrossedCells {
  /** So many pairs of a cell and an interval have their memory fetched together. */
  private static final int PAIRS_AT_ONCE = 48;

  private final SearchScratch scratch;
  private final MetCells met;

  /** The intervals that have whole bins, and those bins. */
  private final int[] bucket = new int[Intervals.MOST];

  private final int[] firstBin = new int[Intervals.MOST];
  private final int[] endBin = new int[Intervals.MOST];

  CrossedCells(SearchScratch scratch) {
    this.scratch = scratch;
    met = scratch.met;
  }

  void add(Slab slab, Extent place) {
    Intervals intervals = scratch.intervals;
    int count = 0;
    for (int k = 0; k < intervals.size; k++) {
      bucket[count] = k;
      firstBin[count] = slab.binFrom(intervals.from[k]);
      endBin[count] = intervals.until[k] >> slab.binBits;
      count += firstBin[count] < endBin[count] ? 1 : 0;
    }
    if (count == 0) {
      return;
    }
    met.findLeaves(slab, place);
    int stride = Math.max(1, PAIRS_AT_ONCE / count);
    for (int first = 0; first < met.crossed; first += stride) {
      int end = Math.min(met.crossed, first + stride);
      for (int i = first; i < end; i++) {
        wantTables(slab.bins, i, count);
      }
      for (int i = first; i < end; i++) {
        scratch.lines.seen += slab.stripes.touch(met.cell[i], met.edge(i));
      }
      scratch.lines.fetch();
      for (int i = first; i < end; i++) {
        for (int k = 0; k < count; k++) {
          addInside(slab, i, k);
          scanEdge(slab, i, k, place);
        }
      }
    }
  }

  private void wantTables(Bins bins, int i, int count) {
    long inside = met.inside[i];
    long leaves = met.edge(i) | (inside & ~(inside >>> 1)) | (inside & ~(inside << 1));
    int low = Slab.CELL_LEAVES * met.cell[i] + Long.numberOfTrailingZeros(leaves);
    int high = Slab.CELL_LEAVES * (met.cell[i] + 1) - Long.numberOfLeadingZeros(leaves) + 1;
    for (int k = 0; k < count && leaves != 0; k++) {
      scratch.lines.want(bins.leafEntry(endBin[k], low), bins.leafEntry(endBin[k], high));
      if (k == 0 || firstBin[k] != endBin[k - 1]) {
        scratch.lines.want(bins.leafEntry(firstBin[k], low), bins.leafEntry(firstBin[k], high));
      }
    }
  }

  /** A run of leaves costs two entries of each table. */
  private void addInside(Slab slab, int i, int k) {
    long inside = met.inside[i];
    int firstLeaf = Slab.CELL_LEAVES * met.cell[i];
    long starts = inside & ~(inside << 1);
    for (long lasts = inside & ~(inside >>> 1); lasts != 0; lasts &= lasts - 1) {
      int from = firstLeaf + Long.numberOfTrailingZeros(starts);
      int until = firstLeaf + Long.numberOfTrailingZeros(lasts) + 1;
      slab.addLeaves(from, until, firstBin[k], endBin[k], scratch.tally, bucket[k]);
      starts &= starts - 1;
    }
    scratch.summaries += Long.bitCount(inside);
  }

  private void scanEdge(Slab slab, int i, int k, Extent place) {
    for (long rest = met.edge(i); rest != 0; rest &= rest - 1) {
      int inCell = Long.numberOfTrailingZeros(rest);
      int leaf = Slab.CELL_LEAVES * met.cell[i] + inCell;
      int from = slab.bins.rank(firstBin[k], leaf);
      int until = slab.bins.rank(endBin[k], leaf);
      if (from < until) {
        scratch.scans.leaf(slab.stripes, leaf, from, until, place, met.axes(i, inCell), bucket[k]);
      }
    }
  }
}
