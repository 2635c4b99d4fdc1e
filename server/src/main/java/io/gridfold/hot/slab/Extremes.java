package io.gridfold.hot.slab;

import io.gridfold.hot.memory.Allocator;
import io.gridfold.hot.memory.Blocks;
import io.gridfold.hot.memory.Memory;
import java.util.Arrays;

/**
 * A slab's best numbers on each of a {@link Tally}'s two sides: of each cell, of each cell in each
 * bin and in each group of 8 bins, and of each leaf in each group. One thread raises them while any
 * may read, so only those of bins and groups that a version has whole are exact. The others are
 * bounds.
 */
public final class Extremes {
  public static final int GROUP_BITS = 3;
  public static final int GROUP_BINS = 1 << GROUP_BITS;
  public static final int MOST_GROUPS = HotShape.MOST_SLAB_BINS / GROUP_BINS;

  private static final int CELL_WORDS = MOST_GROUPS + HotShape.MOST_SLAB_BINS;

  /** The size of each in a block: 2, 4 or 8. The least number of that size means no row. */
  public final long bytes;

  private final int cells;
  private final long[] ofCells;

  /** For each cell and side, its groups and then its bins. */
  private long byTime;

  /** For each group a block with, for each cell and side, its leaves. */
  private final long[] byLeaf = new long[MOST_GROUPS];

  Extremes(int cells, ValueCode code) {
    bytes =
        code.width() <= Short.SIZE - 2
            ? Short.BYTES
            : code.width() <= Integer.SIZE - 2 ? Integer.BYTES : Long.BYTES;
    this.cells = cells;
    ofCells = new long[Tally.SIDES * cells];
    Arrays.fill(ofCells, Long.MIN_VALUE);
  }

  /** Makes room for the next bin, unless an earlier try at it has. */
  void allocate(int bin, Blocks owner) {
    place(bin, owner.zeros());
  }

  /** Gives addresses to the blocks that a bin needs, unless they have some. */
  public void place(int bin, Allocator owner) {
    if (byTime == 0) {
      byTime = owner.allocate(bytes * CELL_WORDS * Tally.SIDES * cells).address();
    }
    if (byLeaf[bin >> GROUP_BITS] == 0) {
      byLeaf[bin >> GROUP_BITS] =
          owner.allocate(bytes * Slab.CELL_LEAVES * Tally.SIDES * cells).address();
    }
  }

  public long ofCell(int cell, int side) {
    return ofCells[Tally.SIDES * cell + side];
  }

  /** Whether a cell may have a number from one to another. */
  public boolean mayHave(int cell, long least, long most) {
    return ofCell(cell, Tally.GREATEST) >= least && ofCell(cell, Tally.LEAST) >= ~most;
  }

  public void setOfCells(long[] best) {
    System.arraycopy(best, 0, ofCells, 0, ofCells.length);
  }

  public long groupAt(int cell, int side, int group) {
    return byTime + bytes * (CELL_WORDS * (Tally.SIDES * cell + side) + group);
  }

  public long binAt(int cell, int side, int bin) {
    return groupAt(cell, side, MOST_GROUPS + bin);
  }

  /** Where the first of a cell's leaves is. The others follow. */
  public long leavesAt(int cell, int side, int group) {
    return byLeaf[group] + bytes * Slab.CELL_LEAVES * (Tally.SIDES * cell + side);
  }

  /** Notes the best of each of a cell's leaves in the next bin. */
  void put(int cell, int side, int bin, long[] leaves) {
    int group = bin >> GROUP_BITS;
    boolean first = bin % GROUP_BINS == 0;
    long at = leavesAt(cell, side, group);
    long best = Long.MIN_VALUE;
    for (int leaf = 0; leaf < Slab.CELL_LEAVES; leaf++) {
      best = Math.max(best, leaves[leaf]);
      raise(at + bytes * leaf, first, leaves[leaf]);
    }
    raise(binAt(cell, side, bin), true, best);
    raise(groupAt(cell, side, group), first, best);
    ofCells[Tally.SIDES * cell + side] = Math.max(ofCell(cell, side), best);
  }

  /** The one at an address in memory. */
  long get(long address) {
    if (bytes == Long.BYTES) {
      return Memory.getLong(address);
    }
    long found = bytes == Short.BYTES ? Memory.getShort(address) : Memory.getInt(address);
    return found == -1L << (Byte.SIZE * bytes - 1) ? Long.MIN_VALUE : found;
  }

  private void raise(long address, boolean first, long best) {
    long raised = first ? best : Math.max(get(address), best);
    if (bytes == Short.BYTES) {
      Memory.putShort(address, (short) Math.max(Short.MIN_VALUE, raised));
    } else if (bytes == Integer.BYTES) {
      Memory.putInt(address, (int) Math.max(Integer.MIN_VALUE, raised));
    } else {
      Memory.putLong(address, raised);
    }
  }
}
