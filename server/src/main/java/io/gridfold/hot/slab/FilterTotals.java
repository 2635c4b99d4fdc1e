package io.gridfold.hot.slab;

import static io.gridfold.hot.slab.Extremes.MOST_GROUPS;

import io.gridfold.region.Digest;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The totals of one slab's rows that pass one filter. They are worked out on first use, and then
 * serve every place. A cell has an entry for each bin and each group of bins, and each of its
 * blocks of leaves has one for each group. Bins never change, so threads that race write the same.
 * Any thread may use it.
 */
public final class FilterTotals {
  public static final int BLOCK_LEAVES = 4;
  private static final int BLOCKS = Slab.CELL_LEAVES / BLOCK_LEAVES;
  private static final int CELL_ENTRIES = MOST_GROUPS + HotShape.MOST_SLAB_BINS;

  /**
   * An entry's words. The first is written last, and begins with one more than the count. Narrow
   * extremes follow there, and others have a third word.
   */
  private static final int KNOWN = 0;

  private static final int SUM = 1;
  private static final int MIN_AND_MAX = 2;

  private static final int OBJECT_BYTES = 192;
  private static final int ARRAY_BYTES = 16;
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  record Key(Object slab, Digest filter) {}

  private final FilterCache cache;
  private final boolean narrow;
  private final int words;

  /** For each cell its own entries, and then its blocks'. */
  private final AtomicReferenceArray<long @Nullable []> arrays;

  /** The cache guards it, and makes it 0 when it drops these totals. */
  long bytes;

  /** How many trims the cache had done when a search last used it. */
  volatile long usedTrim;

  FilterTotals(FilterCache cache, Slab slab, long trims) {
    usedTrim = trims;
    this.cache = cache;
    narrow = slab.code.width() <= Short.SIZE;
    words = narrow ? MIN_AND_MAX : MIN_AND_MAX + 1;
    arrays = new AtomicReferenceArray<>(2 * slab.cells);
    bytes = emptyBytes(slab);
  }

  static long emptyBytes(Slab slab) {
    return OBJECT_BYTES + 2L * Integer.BYTES * slab.cells;
  }

  /** A cell's entries, numbered as those of {@link SavedTotals}, or null if there is no room. */
  public long @Nullable [] ofCell(int cell) {
    return array(2 * cell, CELL_ENTRIES);
  }

  /** The same for its blocks, numbered by {@link #blockEntry}. */
  public long @Nullable [] ofBlocks(int cell) {
    return array(2 * cell + 1, BLOCKS * MOST_GROUPS);
  }

  public static int blockEntry(int block, int group) {
    return MOST_GROUPS * block + group;
  }

  private long @Nullable [] array(int index, int entries) {
    long bytesMore = ARRAY_BYTES + (long) Long.BYTES * words * entries;
    if (arrays.get(index) == null && cache.grow(this, bytesMore)) {
      arrays.compareAndSet(index, null, new long[words * entries]);
    }
    return arrays.get(index);
  }

  /** Brings in a range of entries, and returns a number to keep. */
  public long touch(long[] entries, int from, int until) {
    long seen = 0;
    for (int at = words * from; at < words * until; at += Long.BYTES) {
      seen += entries[at];
    }
    return seen;
  }

  public boolean knows(long[] entries, int entry) {
    return (long) WORD.getAcquire(entries, words * entry + KNOWN) != 0;
  }

  public void learn(long[] entries, int entry, Tally tally, int bucket) {
    int at = words * entry;
    long known = (tally.count(bucket) + 1) << Integer.SIZE;
    long min = ~tally.best(bucket, Tally.LEAST);
    long max = tally.best(bucket, Tally.GREATEST);
    entries[at + SUM] = tally.sum(bucket);
    if (narrow) {
      known |= (min & 0xFFFF) << Short.SIZE | (max & 0xFFFF);
    } else {
      entries[at + MIN_AND_MAX] = min << Integer.SIZE | (max & 0xFFFF_FFFFL);
    }
    WORD.setRelease(entries, at + KNOWN, known);
  }

  public void recall(long[] entries, int entry, Tally tally, int bucket) {
    int at = words * entry;
    long known = entries[at + KNOWN];
    long count = (known >> Integer.SIZE) - 1;
    if (count == 0) {
      return;
    }
    tally.addSums(bucket, count, entries[at + SUM], 0);
    if (narrow) {
      tally.offerRange(bucket, (known >> Short.SIZE) & 0xFFFF, known & 0xFFFF);
    } else {
      long extremes = entries[at + MIN_AND_MAX];
      tally.offerRange(bucket, extremes >> Integer.SIZE, extremes & 0xFFFF_FFFFL);
    }
  }
}
