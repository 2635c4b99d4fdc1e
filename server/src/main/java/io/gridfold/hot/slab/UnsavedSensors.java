package io.gridfold.hot.slab;

import io.gridfold.hot.memory.Block;
import io.gridfold.hot.memory.Blocks;
import io.gridfold.hot.memory.Epochs;
import io.gridfold.hot.memory.Memory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * The sensors of the bins that are in no file yet: for each, its rows' codes in order of cell and
 * time. No search reads them, so they leave memory once they are saved. Any thread may call it, and
 * reads within a {@link Epochs} epoch.
 */
public final class UnsavedSensors {
  private final Blocks owner;
  private final @Nullable Block[] blocks;
  private final long[] addresses;

  UnsavedSensors(Epochs readers, int mostBins) {
    owner = new Blocks(readers);
    blocks = new Block[mostBins];
    addresses = new long[mostBins];
  }

  public synchronized long bytes() {
    return owner.bytes();
  }

  /** Makes room for a bin's codes, in place of any that an earlier try has left. */
  synchronized long allocate(int bin, int rows) {
    drop(bin, bin + 1);
    Block block = owner.allocate((long) Integer.BYTES * rows);
    blocks[bin] = block;
    addresses[bin] = block.address();
    return block.address();
  }

  public synchronized void drop(int firstBin, int endBin) {
    for (int bin = firstBin; bin < Math.min(endBin, blocks.length); bin++) {
      if (blocks[bin] instanceof Block block) {
        owner.retire(block);
        blocks[bin] = null;
      }
    }
  }

  /** Gives the codes of a range of a cell's rows, none of which is before a bin. */
  public void read(Bins bins, int firstBin, int cell, int from, int until, int[] into, int at) {
    for (int bin = firstBin, next = from; next < until; bin++) {
      int count = Math.min(until, bins.rowsOfCell(bin + 1, cell)) - next;
      if (count > 0) {
        int row = bins.start(bin, 0, cell) + next - bins.rowsOfCell(bin, cell);
        long address = addresses[bin] + (long) Integer.BYTES * row;
        MemorySegment.copy(
            Memory.ALL, ValueLayout.JAVA_INT, address, into, at + next - from, count);
        next += count;
      }
    }
  }
}
