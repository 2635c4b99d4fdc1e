package io.gridfold.hot.slab;

import io.gridfold.hot.memory.Block;
import io.gridfold.hot.memory.Blocks;
import io.gridfold.hot.memory.Epochs;
import io.gridfold.hot.memory.Memory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * The sensors of the bins that are in no file yet: for each, its rows' codes in order of leaf and
 * time. No plain search reads them, so they leave memory once they are saved. Any thread may call
 * it, and reads within a {@link Epochs} epoch.
 */
public final class UnsavedSensors {
  /**
   * A full bin's codes in one block would be the largest in the pool, and a tenth of the pool would
   * be dropped to make a hole for it.
   */
  static final int BLOCK_ROWS = 1 << 15;

  private final Blocks owner;

  /** For each bin. A reader may still need them after they were dropped. */
  private final Block[][] blocks;

  /** How many of each bin's blocks it owns. */
  private final int[] owned;

  UnsavedSensors(Epochs readers, int mostBins) {
    owner = new Blocks(readers);
    blocks = new Block[mostBins][];
    owned = new int[mostBins];
  }

  public synchronized long bytes() {
    return owner.bytes();
  }

  /** Makes room for a bin's codes, in place of any that an earlier try has left. */
  synchronized void allocate(int bin, int rows) {
    drop(bin, bin + 1);
    blocks[bin] = new Block[Math.ceilDiv(rows, BLOCK_ROWS)];
    for (int left = rows; left > 0; left -= BLOCK_ROWS, owned[bin]++) {
      blocks[bin][owned[bin]] = owner.allocate((long) Integer.BYTES * Math.min(left, BLOCK_ROWS));
    }
  }

  public synchronized void drop(int firstBin, int endBin) {
    for (int bin = firstBin; bin < Math.min(endBin, blocks.length); bin++) {
      while (owned[bin] > 0) {
        owner.retire(blocks[bin][--owned[bin]]);
      }
    }
  }

  void put(int bin, int row, int code) {
    Memory.putInt(address(bin, row), code);
  }

  /** Gives the codes of so many of a bin's rows, from one on. */
  public void read(int bin, int row, int count, int[] into, int at) {
    for (int done = 0, some; done < count; done += some) {
      some = Math.min(count - done, BLOCK_ROWS - (row + done) % BLOCK_ROWS);
      MemorySegment.copy(
          Memory.ALL, ValueLayout.JAVA_INT, address(bin, row + done), into, at + done, some);
    }
  }

  private long address(int bin, int row) {
    return blocks[bin][row / BLOCK_ROWS].address() + (long) Integer.BYTES * (row % BLOCK_ROWS);
  }
}
