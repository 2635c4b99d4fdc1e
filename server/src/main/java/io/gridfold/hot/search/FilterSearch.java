package io.gridfold.hot.search;

import io.gridfold.hot.slab.Bins;
import io.gridfold.hot.slab.FilterCache;
import io.gridfold.hot.slab.FilterTotals;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.ValueCode;
import io.gridfold.kernel.Packed;
import io.gridfold.region.Extent;
import io.gridfold.walk.QuickFilter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds the met cells' rows that pass a {@link QuickFilter} to each interval's bucket. The running
 * totals know of no quick filter, so {@link FilteredCells} and {@link FilteredLeaves} take their
 * place. Every extreme comes with its count and sum, and none has to be sought. One thread uses it
 * at a time.
 */
final class FilterSearch {
  /** The buckets from this one on hold totals that are being learned. No end needs its own. */
  static final int SPARE = Ends.FIRST_BUCKET;

  /** Keeps the totals of quick filters. With none, all rows are read. */
  @Nullable FilterCache cache;

  final FilteredLeaves leaves;
  private final SearchScratch scratch;
  private final FilteredCells cells;
  private @Nullable QuickFilter quick;
  private @Nullable FilterTotals totals;
  private boolean hasAskedCache;

  FilterSearch(SearchScratch scratch) {
    this.scratch = scratch;
    cells = new FilteredCells(scratch);
    leaves = new FilteredLeaves(scratch);
  }

  /** No kernel tests wide numbers. */
  static boolean serves(Slab slab) {
    return !slab.code.isWide();
  }

  /** Lets go of what the last search has used. */
  void clear() {
    cache = null;
    quick = null;
    totals = null;
  }

  void add(Slab slab, Extent place, QuickFilter next) {
    ValueCode code = slab.code;
    long leastE6 = Math.max(next.values.minE6(), code.decode(0));
    long mostE6 = Math.min(next.values.maxE6(), code.decode(code.greatestNumber()));
    if (leastE6 > mostE6 || code.numberFrom(leastE6) > code.numberTo(mostE6)) {
      return;
    }
    int least = (int) code.numberFrom(leastE6);
    int most = (int) code.numberTo(mostE6);
    quick = next;
    hasAskedCache = false;
    scratch.scans.begin(next, least, most);
    scratch.met.keepCrossed(slab.extremes, least, most);
    int crossed = scratch.met.crossed;
    addWholeCells(slab, least, most, !next.tags.hasAll());
    scratch.crossed.add(slab, place, leaves);
    // The next intervals may be searched in the same cells.
    scratch.met.crossed = crossed;
    scratch.scans.run();
  }

  /** Those whose tags only their leaves have join the crossed cells. */
  private void addWholeCells(Slab slab, int least, int most, boolean readsTags) {
    MetCells met = scratch.met;
    if (met.runs == 0) {
      return;
    }
    boolean byTime = !readsTags || hasTagsByTime(slab);
    cells.begin();
    for (int run = 0; run < met.runs; run++) {
      for (int cell = met.runFrom[run]; cell < met.runUntil[run]; cell++) {
        if (!slab.extremes.mayHave(cell, least, most)) {
          continue;
        }
        if (byTime || slab.stripes.tagWidth(cell) == 0) {
          cells.add(slab, cell, totals(slab));
        } else {
          met.addLeaves(cell, -1);
        }
      }
    }
    cells.finish(slab, totals(slab));
  }

  /** Whether each bin that the intervals meet has a column of tags, or no rows. */
  private boolean hasTagsByTime(Slab slab) {
    Bins bins = slab.bins;
    Intervals intervals = scratch.intervals;
    int all = slab.splits.leaves();
    for (int k = 0; k < intervals.size; k++) {
      int endBin = slab.binFrom(intervals.until[k]);
      for (int bin = intervals.from[k] >> slab.binBits; bin < endBin; bin++) {
        if (Packed.widthOf(bins.tags(bin)) == 0
            && bins.count(bin + 1, all) > bins.count(bin, all)) {
          return false;
        }
      }
    }
    return true;
  }

  /** What is known of the slab under the quick filter in hand. A small place never asks. */
  @Nullable FilterTotals totals(Slab slab) {
    if (!hasAskedCache) {
      hasAskedCache = true;
      totals = cache == null ? null : cache.of(slab, Objects.requireNonNull(quick).key);
    }
    return totals;
  }
}
