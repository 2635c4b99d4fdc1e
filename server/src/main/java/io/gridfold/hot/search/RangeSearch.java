package io.gridfold.hot.search;

import static io.gridfold.hot.slab.Extremes.GROUP_BINS;
import static io.gridfold.hot.slab.Extremes.GROUP_BITS;

import io.gridfold.hot.slab.Bins;
import io.gridfold.hot.slab.RangeTotals;
import io.gridfold.hot.slab.SavedTotals;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.Tally;
import io.gridfold.hot.slab.ValueCode;
import io.gridfold.reading.Totals;
import io.gridfold.region.Digest;
import io.gridfold.walk.ValueRange;
import org.jspecify.annotations.Nullable;

/**
 * The fast path for covered cells and leaves under a range of values. A cell's whole bins come from
 * {@link RangeTotals}, and other rows are tested and added up in one pass. The scans of one bucket
 * wait for each other. One thread uses it at a time.
 */
public final class RangeSearch {
  /** Each span has the bucket of its number, and a group's bins are learned from this one on. */
  private static final int SPARE = SlabSpans.MOST;

  private final SearchScratch scratch;
  private final SlabSpans spans;
  private final Tally tally = new Tally(SPARE + GROUP_BINS);
  public final RowScans scans = new RowScans(tally);

  /** Where the first span's rows go. */
  private @Nullable Totals totals;

  private int bucket;

  /** The least number that counts, and the greatest. */
  private int least;

  private int most;

  RangeSearch(SearchScratch scratch) {
    this.scratch = scratch;
    spans = scratch.spans;
  }

  void clear() {
    totals = null;
  }

  boolean isAddingTo(Totals into, int firstBucket) {
    return into.equals(totals) && firstBucket == bucket;
  }

  /** The code is not wide, and can hold some value between the range's ends. */
  void begin(ValueCode code, ValueRange range, Totals into, int firstBucket) {
    totals = into;
    bucket = firstBucket;
    least = (int) code.numberFrom(Math.max(range.minE6(), code.decode(0)));
    most = (int) code.numberTo(Math.min(range.maxE6(), code.decode(code.greatestNumber())));
    scans.begin();
    for (int span = 0; span < spans.size; span++) {
      tally.clear(span);
    }
  }

  /** Adds what it has found to the spans' buckets, which lie a stride apart. */
  void finish(ValueCode code, int stride) {
    if (totals instanceof Totals into) {
      scans.run();
      for (int span = 0; span < spans.size; span++) {
        tally.addTo(into, bucket + span * stride, code, span);
      }
    }
    clear();
  }

  void addLeaf(Slab slab, int cell, int leafInCell) {
    LeafRanks ranks = scratch.ranks.of(slab, cell);
    long numbers = slab.stripes.numbers(Slab.CELL_LEAVES * cell + leafInCell);
    for (int span = 0; span < spans.size && least <= most; span++) {
      if (spans.wants(span)) {
        int from = ranks.before(span, leafInCell);
        scans.rowsBetween(numbers, from, ranks.before(span + 1, leafInCell), least, most, span);
      }
    }
  }

  /** The key is that of the filter with this range. */
  void addCell(Slab slab, int cell, Digest key) {
    long[] entries = slab.ranges.entries(key, cell, slab.cells);
    for (int span = 0; span < spans.size && least <= most; span++) {
      if (spans.wants(span)) {
        addSpan(slab, cell, entries, span);
      }
    }
  }

  private void addSpan(Slab slab, int cell, long[] entries, int span) {
    int from = spans.offsets[span];
    int until = spans.offsets[span + 1];
    int firstBin = slab.binFrom(from);
    int endBin = until >> slab.binBits;
    if (firstBin > endBin) {
      scan(slab, cell, endBin, slab.inBin(from), slab.inBin(until), span);
      return;
    }
    if (slab.inBin(from) > 0) {
      scan(slab, cell, firstBin - 1, slab.inBin(from), 1 << slab.binBits, span);
    }
    if (slab.inBin(until) > 0) {
      scan(slab, cell, endBin, 0, slab.inBin(until), span);
    }
    for (int bin = firstBin, next; bin < endBin; bin = next) {
      boolean group = bin % GROUP_BINS == 0 && bin + GROUP_BINS <= endBin;
      next = bin + (group ? GROUP_BINS : 1);
      int entry = group ? SavedTotals.groupEntry(bin >> GROUP_BITS) : SavedTotals.binEntry(bin);
      if (!RangeTotals.knows(entries, entry)) {
        learnBins(slab, cell, entries, bin, next);
        RangeTotals.learn(entries, entry, tally, SPARE);
      }
      RangeTotals.recall(entries, entry, tally, span);
      scratch.summaries++;
    }
  }

  /** Leaves the totals of all of them in the spare bucket. */
  private void learnBins(Slab slab, int cell, long[] entries, int firstBin, int endBin) {
    for (int bin = firstBin; bin < endBin; bin++) {
      tally.clear(SPARE + bin - firstBin);
      scan(slab, cell, bin, 0, 1 << slab.binBits, SPARE + bin - firstBin);
    }
    scans.run();
    for (int bin = firstBin; bin < endBin; bin++) {
      RangeTotals.learn(entries, SavedTotals.binEntry(bin), tally, SPARE + bin - firstBin);
    }
    for (int bin = firstBin + 1; bin < endBin; bin++) {
      RangeTotals.recall(entries, SavedTotals.binEntry(bin), tally, SPARE);
    }
  }

  /** The times count from the bin's beginning. */
  private void scan(Slab slab, int cell, int bin, int from, int until, int into) {
    Bins bins = slab.bins;
    int first = bins.rowAt(bin, from, cell);
    scans.rowsBetween(bins.numbers(bin), first, bins.rowAt(bin, until, cell), least, most, into);
  }
}
