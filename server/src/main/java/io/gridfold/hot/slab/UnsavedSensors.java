package io.gridfold.hot.slab;

import io.gridfold.hot.memory.Block;
import io.gridfold.hot.memory.Blocks;
import io.gridfold.hot.memory.Epochs;
import io.gridfold.hot.memory.Memory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * The sensors of the bins that are in no file yet: for each, its rows' codes in order of leaf and
 * time. No plain search reads them, so they leave memory once they are saved. Any thread may call
 * it, and reads within a {@link Epochs} epoch.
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

  /** Gives the codes of so many of a bin's rows, from one on. */
  public void read(int bin, int row, int count, int[] into, int at) {
    long address = addresses[bin] + (long) Integer.BYTES * row;
    MemorySegment.copy(Memory.ALL, ValueLayout.JAVA_INT, address, into, at, count);
  }
}
