package io.gridfold.hot;

import static io.gridfold.hot.Extremes.GROUP_BINS;
import static io.gridfold.hot.Extremes.GROUP_BITS;
import static io.gridfold.hot.Extremes.MOST_GROUPS;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * The totals of a slab's rows in the last few ranges of values that were asked for: of each cell,
 * in each bin and each group of bins. They are worked out on first use, and then serve every place.
 * Bins never change, so threads that race write the same. Any thread may use it.
 */
final class RangeTotals {
  /** It learns a group's bins in the buckets from this one. */
  private static final int SPARE = SlabSearch.END_BUCKET;

  static final int END_BUCKET = SPARE + GROUP_BINS;

  private static final int RANGES = 3;
  private static final int CELL_ENTRIES = MOST_GROUPS + HotShape.MOST_SLAB_BINS;

  /** An entry's words. The first is one more than the count, and is written last. */
  private static final int KNOWN = 0;

  private static final int SUM = 1;
  private static final int MIN_AND_MAX = 2;
  private static final int WORDS = 3;
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  private static final class Range {
    final long least;
    final long most;
    final long[] @Nullable [] cells;
    long usedAt;

    Range(long least, long most, int cells) {
      this.least = least;
      this.most = most;
      this.cells = new long[cells][];
    }
  }

  private final @Nullable Range[] ranges = new Range[RANGES];
  private long uses;

  /** The most that its ranges take. */
  long bytes() {
    long cells = 0;
    for (Range range : ranges) {
      cells += range == null ? 0 : range.cells.length;
    }
    return cells * CELL_ENTRIES * WORDS * Long.BYTES;
  }

  /**
   * Adds a cell's rows in an interval to a bucket, some of them once the waiting scans have run.
   */
  void add(Sought sought, int cell, int from, int until, int bucket, SearchScratch scratch) {
    Slab slab = sought.slab();
    int firstBin = slab.binFrom(from);
    int endBin = until >> slab.binBits;
    if (firstBin > endBin) {
      scan(sought, cell, endBin, slab.inBin(from), slab.inBin(until), bucket, scratch);
      return;
    }
    if (slab.inBin(from) > 0) {
      scan(sought, cell, firstBin - 1, slab.inBin(from), 1 << slab.binBits, bucket, scratch);
    }
    if (slab.inBin(until) > 0) {
      scan(sought, cell, endBin, 0, slab.inBin(until), bucket, scratch);
    }
    if (slab.code.isWide()) {
      for (int bin = firstBin; bin < endBin; bin++) {
        scan(sought, cell, bin, 0, 1 << slab.binBits, bucket, scratch);
      }
    } else if (firstBin < endBin) {
      addBins(sought, cell, firstBin, endBin, bucket, scratch);
    }
  }

  private void addBins(
      Sought sought, int cell, int firstBin, int endBin, int bucket, SearchScratch scratch) {
    long[] entries = entries(sought, cell);
    for (int bin = firstBin, next; bin < endBin; bin = next) {
      boolean group = bin % GROUP_BINS == 0 && bin + GROUP_BINS <= endBin;
      next = bin + (group ? GROUP_BINS : 1);
      int entry = group ? bin >> GROUP_BITS : MOST_GROUPS + bin;
      if (!knows(entries, entry)) {
        learnBins(sought, cell, entries, bin, next, scratch);
        if (group) {
          scratch.tally.clear(SPARE);
          for (int each = bin; each < next; each++) {
            recall(entries, MOST_GROUPS + each, scratch.tally, SPARE);
          }
          learn(entries, entry, scratch.tally, SPARE);
        }
      }
      recall(entries, entry, scratch.tally, bucket);
      scratch.summaries++;
    }
  }

  private static void learnBins(
      Sought sought, int cell, long[] entries, int firstBin, int endBin, SearchScratch scratch) {
    for (int bin = firstBin; bin < endBin; bin++) {
      scratch.tally.clear(SPARE + bin - firstBin);
      scan(sought, cell, bin, 0, 1 << sought.slab().binBits, SPARE + bin - firstBin, scratch);
    }
    scratch.scans.run();
    for (int bin = firstBin; bin < endBin; bin++) {
      learn(entries, MOST_GROUPS + bin, scratch.tally, SPARE + bin - firstBin);
    }
  }

  /** The times count from the bin's beginning. */
  private static void scan(
      Sought sought, int cell, int bin, int from, int until, int bucket, SearchScratch scratch) {
    Bins bins = sought.slab().bins;
    int first = bins.rowAt(bin, from, cell);
    sought.scan(bins.numbers(bin), first, bins.rowAt(bin, until, cell), bucket, scratch);
  }

  private long[] entries(Sought sought, int cell) {
    Range range = range(sought);
    long[] entries = range.cells[cell];
    if (entries == null) {
      entries = new long[CELL_ENTRIES * WORDS];
      range.cells[cell] = entries;
    }
    return entries;
  }

  /** A new range takes the place of the one that has gone unused for longest. */
  private Range range(Sought sought) {
    int oldest = 0;
    long oldestUse = Long.MAX_VALUE;
    for (int slot = 0; slot < RANGES; slot++) {
      Range range = ranges[slot];
      if (range != null && range.least == sought.least() && range.most == sought.most()) {
        if (range.usedAt != uses) {
          range.usedAt = ++uses;
        }
        return range;
      }
      long usedAt = range == null ? -1 : range.usedAt;
      if (usedAt < oldestUse) {
        oldest = slot;
        oldestUse = usedAt;
      }
    }
    var range = new Range(sought.least(), sought.most(), sought.slab().cells);
    range.usedAt = ++uses;
    ranges[oldest] = range;
    return range;
  }

  private static boolean knows(long[] entries, int entry) {
    return (long) WORD.getAcquire(entries, WORDS * entry + KNOWN) != 0;
  }

  private static void learn(long[] entries, int entry, Tally tally, int bucket) {
    int at = WORDS * entry;
    entries[at + SUM] = tally.sum(bucket);
    entries[at + MIN_AND_MAX] =
        (~tally.best(bucket, Tally.LEAST) << Integer.SIZE)
            | (tally.best(bucket, Tally.GREATEST) & 0xFFFF_FFFFL);
    WORD.setRelease(entries, at + KNOWN, tally.count(bucket) + 1);
  }

  private static void recall(long[] entries, int entry, Tally tally, int bucket) {
    int at = WORDS * entry;
    long count = entries[at + KNOWN] - 1;
    if (count > 0) {
      long extremes = entries[at + MIN_AND_MAX];
      tally.addSums(bucket, count, entries[at + SUM], 0);
      tally.offerRange(
          bucket, extremes >> Integer.SIZE, (extremes << Integer.SIZE) >> Integer.SIZE);
    }
  }
}
