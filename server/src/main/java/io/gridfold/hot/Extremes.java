package io.gridfold.hot;

import java.util.Arrays;

/**
 * A slab's best numbers on each of a {@link Tally}'s two sides: of each cell, of each cell in each
 * bin and in each group of 8 bins, and of each leaf in each group. One thread raises them while any
 * may read, so only those of bins and groups that a version has whole are exact. The others are
 * bounds.
 */
final class Extremes {
  static final int GROUP_BITS = 3;
  static final int GROUP_BINS = 1 << GROUP_BITS;
  static final int MOST_GROUPS = HotShape.MOST_SLAB_BINS / GROUP_BINS;

  private static final int CELL_WORDS = MOST_GROUPS + HotShape.MOST_SLAB_BINS;

  private final int cells;
  private final long[] ofCells;

  /** For each cell and side, its groups and then its bins. */
  private long byTime;

  /** For each group a block with, for each cell and side, its leaves. */
  private final long[] byLeaf = new long[MOST_GROUPS];

  Extremes(int cells) {
    this.cells = cells;
    ofCells = new long[Tally.SIDES * cells];
    Arrays.fill(ofCells, Long.MIN_VALUE);
  }

  /** Makes room for the next bin, unless an earlier try at it has. */
  void allocate(int bin, Blocks owner) {
    place(bin, owner.zeros());
  }

  /** Gives addresses to the blocks that a bin needs, unless they have some. */
  void place(int bin, Allocator owner) {
    if (byTime == 0) {
      byTime = owner.allocate((long) Long.BYTES * CELL_WORDS * Tally.SIDES * cells).address();
    }
    if (byLeaf[bin >> GROUP_BITS] == 0) {
      byLeaf[bin >> GROUP_BITS] =
          owner.allocate((long) Long.BYTES * Slab.CELL_LEAVES * Tally.SIDES * cells).address();
    }
  }

  long ofCell(int cell, int side) {
    return ofCells[Tally.SIDES * cell + side];
  }

  void setOfCells(long[] best) {
    System.arraycopy(best, 0, ofCells, 0, ofCells.length);
  }

  long groupAt(int cell, int side, int group) {
    return byTime + (long) Long.BYTES * (CELL_WORDS * (Tally.SIDES * cell + side) + group);
  }

  long binAt(int cell, int side, int bin) {
    return groupAt(cell, side, MOST_GROUPS + bin);
  }

  /** Where the first of a cell's leaves is. The others follow. */
  long leavesAt(int cell, int side, int group) {
    return byLeaf[group] + (long) Long.BYTES * Slab.CELL_LEAVES * (Tally.SIDES * cell + side);
  }

  /** Notes the best of each of a cell's leaves in the next bin. */
  void put(int cell, int side, int bin, long[] leaves) {
    int group = bin >> GROUP_BITS;
    boolean first = bin % GROUP_BINS == 0;
    long at = leavesAt(cell, side, group);
    long best = Long.MIN_VALUE;
    for (int leaf = 0; leaf < Slab.CELL_LEAVES; leaf++) {
      best = Math.max(best, leaves[leaf]);
      raise(at + (long) Long.BYTES * leaf, first, leaves[leaf]);
    }
    Memory.putLong(binAt(cell, side, bin), best);
    raise(groupAt(cell, side, group), first, best);
    ofCells[Tally.SIDES * cell + side] = Math.max(ofCell(cell, side), best);
  }

  private static void raise(long address, boolean first, long best) {
    Memory.putLong(address, first ? best : Math.max(Memory.getLong(address), best));
  }
}
