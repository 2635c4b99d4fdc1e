package io.gridfold.hot.search;

import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.ValueCode;
import io.gridfold.reading.Totals;
import io.gridfold.walk.QuickFilter;
import io.gridfold.walk.Walk;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The cells and leaves of a slab that a walk has taken whole. They wait, and all those of one
 * bucket are then added up together, by the code that adds up the inside of a plain box. One thread
 * uses it at a time.
 */
final class CoveredCells {
  private static final int MOST = 4_096;

  /** Stands in an entry in place of a leaf. */
  static final int WHOLE_CELL = Slab.CELL_LEAVES;

  private final SearchScratch scratch;

  /** From the top: a bucket in 32 bits, a cell in 24, and one of its leaves in 8. */
  private final long[] entries = new long[MOST];

  private final int[] buckets = new int[SlabSpans.MOST];
  private int size;
  private @Nullable Totals totals;

  /** Only the rows that pass this count. A walk has one at most. */
  private @Nullable QuickFilter quick;

  CoveredCells(SearchScratch scratch) {
    this.scratch = scratch;
  }

  void clear() {
    size = 0;
    totals = null;
    quick = null;
  }

  /** Whether it can take an entry for these totals before it has been added up. */
  boolean hasRoomFor(Totals others) {
    return size < MOST && (totals == null || totals.equals(others));
  }

  /** The bucket is that of the first span. */
  void add(int cell, int leafInCell, @Nullable QuickFilter through, Totals into, int bucket) {
    totals = into;
    quick = through;
    entries[size++] = (long) bucket << 32 | cell << 8 | leafInCell;
  }

  void addUp(Slab.View view, Walk walk) {
    if (totals instanceof Totals into) {
      Arrays.sort(entries, 0, size);
      for (int from = 0, until; from < size; from = until) {
        until = meet(from);
        addMet(view, walk, into, (int) (entries[from] >> 32));
      }
    }
    clear();
  }

  /** Makes the entries of one bucket the cells that are met, and returns the entry after them. */
  private int meet(int first) {
    scratch.met.clear();
    int at = first;
    for (; at < size && entries[at] >> 32 == entries[first] >> 32; at++) {
      int cell = (int) entries[at] >> 8;
      int leafInCell = (int) entries[at] & 0xFF;
      if (leafInCell == WHOLE_CELL) {
        scratch.met.addWhole(cell);
      } else {
        scratch.met.addLeaves(cell, 1L << leafInCell);
      }
    }
    return at;
  }

  private void addMet(Slab.View view, Walk walk, Totals into, int firstBucket) {
    SlabSpans spans = scratch.spans;
    ValueCode code = view.slab().code;
    scratch.intervals.size = 0;
    for (int span = 0; span < spans.size; span++) {
      if (spans.wants(span)) {
        int interval = scratch.intervals.add(spans.offsets[span], spans.offsets[span + 1], true);
        buckets[interval] = firstBucket + span * walk.squares();
        scratch.tally.clear(interval);
        scratch.tally.seed(interval, code, into, buckets[interval]);
      }
    }
    scratch.search(view, walk.place(), quick);
    for (int interval = 0; interval < scratch.intervals.size; interval++) {
      scratch.tally.addTo(into, buckets[interval], code, interval);
    }
  }
}
