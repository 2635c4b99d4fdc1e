package io.gridfold.hot.search;

import static io.gridfold.hot.slab.Extremes.GROUP_BINS;
import static io.gridfold.hot.slab.Extremes.GROUP_BITS;

import io.gridfold.env.Turn;
import io.gridfold.hot.memory.CacheLines;
import io.gridfold.hot.slab.Bins;
import io.gridfold.hot.slab.Extremes;
import io.gridfold.hot.slab.FilterTotals;
import io.gridfold.hot.slab.SavedTotals;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.Tally;
import org.jspecify.annotations.Nullable;

/**
 * Totals of the rows that pass a quick filter, in the cells inside a place. Whole bins come from
 * {@link FilterTotals}, and the rows at an interval's ends are read by time. One thread uses it at
 * a time.
 */
final class FilteredCells {
  /** So many pairs of a cell and an end have their memory fetched together. */
  private static final int PAIRS_AT_ONCE = 32;

  private final SearchScratch scratch;
  private final Intervals intervals;
  private final Ends ends;
  private final Tally tally;
  private final CacheLines lines;

  /** The cells that wait. */
  private final int[] cells = new int[PAIRS_AT_ONCE];

  private int size;

  FilteredCells(SearchScratch scratch) {
    this.scratch = scratch;
    intervals = scratch.intervals;
    ends = scratch.ends;
    tally = scratch.tally;
    lines = scratch.lines;
  }

  void begin() {
    size = 0;
  }

  void add(Slab slab, int cell, @Nullable FilterTotals known) {
    cells[size++] = cell;
    if (size * ends.size >= PAIRS_AT_ONCE) {
      finish(slab, known);
    }
  }

  /** Adds those that wait. */
  void finish(Slab slab, @Nullable FilterTotals known) {
    fetch(slab, known);
    for (int i = 0; i < size; i++) {
      long[] entries = known == null ? null : known.ofCell(cells[i]);
      for (int k = 0; k < intervals.size; k++) {
        addInterval(slab, cells[i], k, known, entries);
      }
    }
    size = 0;
    Turn.giveWay();
  }

  private void fetch(Slab slab, @Nullable FilterTotals known) {
    Bins bins = slab.bins;
    for (int i = 0; i < size; i++) {
      if (known != null && known.ofCell(cells[i]) instanceof long[] entries) {
        lines.seen += known.touch(entries, 0, Extremes.MOST_GROUPS);
      }
      for (int end = 0; end < ends.size; end++) {
        int bin = ends.millis[end] >> slab.binBits;
        if (slab.inBin(ends.millis[end]) > 0) {
          lines.want(bins.startAt(bin, 0, cells[i]), bins.startAt(bin, Bins.STEPS, cells[i]) + 1);
        }
      }
    }
    lines.fetch();
    for (int i = 0; i < size; i++) {
      for (int end = 0; end < ends.size; end++) {
        int millis = ends.millis[end];
        if (slab.inBin(millis) > 0) {
          var _ = bins.wantRowAt(millis >> slab.binBits, slab.inBin(millis), cells[i], lines);
        }
      }
    }
    lines.fetch();
  }

  private void addInterval(
      Slab slab, int cell, int k, @Nullable FilterTotals known, long @Nullable [] entries) {
    int from = intervals.from[k];
    int until = intervals.until[k];
    int firstBin = slab.binFrom(from);
    int endBin = until >> slab.binBits;
    if (firstBin > endBin) {
      scan(slab, cell, endBin, slab.inBin(from), slab.inBin(until), k);
      return;
    }
    if (slab.inBin(from) > 0) {
      scan(slab, cell, firstBin - 1, slab.inBin(from), 1 << slab.binBits, k);
    }
    if (slab.inBin(until) > 0) {
      scan(slab, cell, endBin, 0, slab.inBin(until), k);
    }
    if (known != null && entries != null) {
      recallBins(slab, cell, k, known, entries);
      return;
    }
    for (int bin = firstBin; bin < endBin; bin++) {
      scan(slab, cell, bin, 0, 1 << slab.binBits, k);
    }
  }

  private void recallBins(Slab slab, int cell, int k, FilterTotals known, long[] entries) {
    int endBin = intervals.until[k] >> slab.binBits;
    for (int bin = slab.binFrom(intervals.from[k]), next; bin < endBin; bin = next) {
      boolean group = bin % GROUP_BINS == 0 && bin + GROUP_BINS <= endBin;
      next = bin + (group ? GROUP_BINS : 1);
      int entry = group ? SavedTotals.groupEntry(bin >> GROUP_BITS) : SavedTotals.binEntry(bin);
      if (!known.knows(entries, entry)) {
        learnBins(slab, cell, known, entries, bin, next);
        known.learn(entries, entry, tally, FilterSearch.SPARE);
      }
      known.recall(entries, entry, tally, k);
      scratch.summaries++;
    }
  }

  /** Leaves the totals of all of them in the first spare bucket. */
  private void learnBins(
      Slab slab, int cell, FilterTotals known, long[] entries, int firstBin, int endBin) {
    for (int bin = firstBin; bin < endBin; bin++) {
      int spare = FilterSearch.SPARE + bin - firstBin;
      tally.clear(spare);
      if (known.knows(entries, SavedTotals.binEntry(bin))) {
        known.recall(entries, SavedTotals.binEntry(bin), tally, spare);
      } else {
        scan(slab, cell, bin, 0, 1 << slab.binBits, spare);
      }
    }
    scratch.scans.run();
    for (int bin = firstBin; bin < endBin; bin++) {
      known.learn(entries, SavedTotals.binEntry(bin), tally, FilterSearch.SPARE + bin - firstBin);
    }
    for (int bin = firstBin + 1; bin < endBin; bin++) {
      known.recall(entries, SavedTotals.binEntry(bin), tally, FilterSearch.SPARE);
    }
  }

  /** The times count from the bin's beginning. */
  private void scan(Slab slab, int cell, int bin, int from, int until, int bucket) {
    Bins bins = slab.bins;
    int first = bins.rowAt(bin, from, cell);
    int end = bins.rowAt(bin, until, cell);
    scratch.scans.sift(bins.numbers(bin), bins.tags(bin), first, end, bucket);
  }
}
