package io.gridfold.hot.slab;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.gridfold.cell.SensorTable;
import io.gridfold.hot.memory.Block;
import io.gridfold.hot.memory.BlockPool;
import io.gridfold.hot.memory.Blocks;
import io.gridfold.hot.memory.Epochs;
import io.gridfold.hot.memory.Memory;
import io.gridfold.reading.Rows;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The sensors of the bins that are in no file yet: for each, its rows' codes in order of leaf and
 * time, and the ids that no earlier bin has. A slab numbers ids as its bins first name them, so
 * those of a cell lie together. No plain search reads either, so they leave memory once they are
 * saved. One thread writes a bin. Any may call the rest, and reads within a {@link Epochs} epoch.
 */
public final class UnsavedSensors {
  /** Ids lie in groups of so many, as they do in a file. Each is a byte of length, and text. */
  public static final int GROUP_IDS = 16;

  /**
   * A full bin's codes in one block would be the largest in the pool, and a tenth of the pool would
   * be dropped to make a hole for it.
   */
  static final int BLOCK_ROWS = 1 << 15;

  /** A block of ids begins with an int for each group, which says where that is. */
  static final int BLOCK_IDS = 1 << 12;

  private final Blocks owner;

  /** For each bin. A reader may still need them after they were dropped. */
  private final Block[][] codes;

  private final Block[][] ids;

  /** The blocks of each bin that it still owns. */
  private final List<List<Block>> owned = new ArrayList<>();

  /** For each bin and the end: how many ids the bins before it have, and how many bytes of them. */
  private final int[] codesBefore;

  private final long[] bytesBefore;

  UnsavedSensors(Epochs readers, int mostBins) {
    owner = new Blocks(readers);
    codes = new Block[mostBins][];
    ids = new Block[mostBins][];
    codesBefore = new int[mostBins + 1];
    bytesBefore = new long[mostBins + 1];
  }

  public synchronized long bytes() {
    return owner.bytes();
  }

  public int codesBefore(int bin) {
    return codesBefore[bin];
  }

  /** With a byte of length for each. */
  public long idBytesBefore(int bin) {
    return bytesBefore[bin];
  }

  /**
   * Takes a table's codes of the next bin's rows, and uses them up. If the pool is full, the table
   * is as it was, and the same bin may be written again.
   */
  void write(int bin, int[] rows, int count, SensorTable table) {
    try {
      codes[bin] = new Block[Math.ceilDiv(count, BLOCK_ROWS)];
      Arrays.setAll(
          codes[bin],
          i -> allocate(bin, Integer.BYTES * Math.min(count - BLOCK_ROWS * i, BLOCK_ROWS)));
      var added = new AddedIds(bin);
      table.toSlab(rows, count, added);
      added.finish();
    } catch (BlockPool.FullException full) {
      table.takeBack(codesBefore[bin]);
      drop(bin, bin + 1);
      throw full;
    }
    for (int from = 0; from < count; from += BLOCK_ROWS) {
      int some = Math.min(count - from, BLOCK_ROWS);
      MemorySegment.copy(rows, from, Memory.ALL, JAVA_INT, address(bin, from), some);
    }
  }

  /** The new ids of one bin. */
  private final class AddedIds implements SensorTable.NewIds {
    private final int bin;
    private final List<Block> blocks = new ArrayList<>();
    private int size;
    private long bytes;

    /** The ids that are in no block yet, and where each of their groups begins. */
    private byte[] text = {};

    private final int[] groups = new int[BLOCK_IDS / GROUP_IDS];
    private int used;

    AddedIds(int bin) {
      this.bin = bin;
    }

    @Override
    public int add(byte[] id, int from, int length) {
      if (size % GROUP_IDS == 0) {
        groups[size % BLOCK_IDS / GROUP_IDS] = used;
        int needed = used + GROUP_IDS * (1 + Rows.MAX_SENSOR_BYTES);
        text = needed > text.length ? Arrays.copyOf(text, 2 * needed) : text;
      }
      text[used] = (byte) length;
      System.arraycopy(id, from, text, used + 1, length);
      used += 1 + length;
      if (++size % BLOCK_IDS == 0) {
        addBlock(groups.length);
      }
      return codesBefore[bin] + size - 1;
    }

    private void addBlock(int groupCount) {
      int textAt = Integer.BYTES * groupCount;
      Block block = allocate(bin, textAt + used);
      for (int group = 0; group < groupCount; group++) {
        Memory.putInt(block.address() + (long) Integer.BYTES * group, textAt + groups[group]);
      }
      MemorySegment.copy(text, 0, Memory.ALL, JAVA_BYTE, block.address() + textAt, used);
      blocks.add(block);
      bytes += used;
      used = 0;
    }

    void finish() {
      if (used > 0) {
        addBlock(Math.ceilDiv(size % BLOCK_IDS, GROUP_IDS));
      }
      ids[bin] = blocks.toArray(Block[]::new);
      codesBefore[bin + 1] = codesBefore[bin] + size;
      bytesBefore[bin + 1] = bytesBefore[bin] + bytes;
    }
  }

  private synchronized Block allocate(int bin, int bytes) {
    while (owned.size() <= bin) {
      owned.add(new ArrayList<>(0));
    }
    Block block = owner.allocate(bytes);
    owned.get(bin).add(block);
    return block;
  }

  public synchronized void drop(int firstBin, int endBin) {
    for (int bin = firstBin; bin < Math.min(endBin, owned.size()); bin++) {
      owned.get(bin).forEach(owner::retire);
      owned.get(bin).clear();
    }
  }

  /** Gives the codes of so many of a bin's rows, from one on. */
  public void read(int bin, int row, int count, int[] into, int at) {
    for (int done = 0, some; done < count; done += some) {
      some = Math.min(count - done, BLOCK_ROWS - (row + done) % BLOCK_ROWS);
      MemorySegment.copy(Memory.ALL, JAVA_INT, address(bin, row + done), into, at + done, some);
    }
  }

  private long address(int bin, int row) {
    return codes[bin][row / BLOCK_ROWS].address() + (long) Integer.BYTES * (row % BLOCK_ROWS);
  }

  /** Which of the bins before one has a code's id. */
  public int binOf(int code, int endBin) {
    int bin = endBin - 1;
    while (code < codesBefore[bin]) {
      bin--;
    }
    return bin;
  }

  /** The address of one of the groups of a bin's ids. */
  public long group(int bin, int number) {
    int groups = BLOCK_IDS / GROUP_IDS;
    long block = ids[bin][number / groups].address();
    return block + Memory.getInt(block + (long) Integer.BYTES * (number % groups));
  }
}
