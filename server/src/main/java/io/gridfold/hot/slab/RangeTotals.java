package io.gridfold.hot.slab;

import static io.gridfold.hot.slab.Extremes.MOST_GROUPS;

import io.gridfold.region.Digest;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * The totals of a slab's rows in the last few ranges of values that were asked for: of each cell,
 * in each bin and each group of bins. They are worked out on first use, and then serve every place.
 * Bins never change, so threads that race write the same. Any thread may use it.
 */
public final class RangeTotals {
  private static final int RANGES = 3;
  private static final int CELL_ENTRIES = MOST_GROUPS + HotShape.MOST_SLAB_BINS;

  /** An entry's words. The first is one more than the count, and is written last. */
  private static final int KNOWN = 0;

  private static final int SUM = 1;
  private static final int MIN_AND_MAX = 2;
  private static final int WORDS = 3;
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  private static final class Range {
    final Digest key;
    final long[] @Nullable [] cells;
    long usedAt;

    Range(Digest key, int cells) {
      this.key = key;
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

  /** The entries of one of so many cells, under the key of a filter's conditions. */
  public long[] entries(Digest key, int cell, int cells) {
    Range range = range(key, cells);
    long[] entries = range.cells[cell];
    if (entries == null) {
      entries = new long[CELL_ENTRIES * WORDS];
      range.cells[cell] = entries;
    }
    return entries;
  }

  /** A new range takes the place of the one that has gone unused for longest. */
  private Range range(Digest key, int cells) {
    int oldest = 0;
    long oldestUse = Long.MAX_VALUE;
    for (int slot = 0; slot < RANGES; slot++) {
      Range range = ranges[slot];
      if (range != null && range.key.equals(key)) {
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
    var range = new Range(key, cells);
    range.usedAt = ++uses;
    ranges[oldest] = range;
    return range;
  }

  public static boolean knows(long[] entries, int entry) {
    return (long) WORD.getAcquire(entries, WORDS * entry + KNOWN) != 0;
  }

  public static void learn(long[] entries, int entry, Tally tally, int bucket) {
    int at = WORDS * entry;
    entries[at + SUM] = tally.sum(bucket);
    entries[at + MIN_AND_MAX] =
        (~tally.best(bucket, Tally.LEAST) << Integer.SIZE)
            | (tally.best(bucket, Tally.GREATEST) & 0xFFFF_FFFFL);
    WORD.setRelease(entries, at + KNOWN, tally.count(bucket) + 1);
  }

  public static void recall(long[] entries, int entry, Tally tally, int bucket) {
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
