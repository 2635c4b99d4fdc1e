package io.gridfold.hot;

import org.jspecify.annotations.Nullable;

/**
 * A slab's rows by time. Each bin never changes, and has 16 steps. It holds:
 *
 * <ol>
 *   <li>a {@link Table} of the leaves, from the slab's beginning to the bin's end;
 *   <li>a table of the cells up to each step's beginning, and up to the bin's end;
 *   <li>each cell's first row in each step;
 *   <li>the rows' {@link Word}s, in order of cell and time;
 *   <li>the rows' numbers.
 * </ol>
 *
 * <p>The last two are blocks of their own, which fit the holes that stripes leave. One thread adds
 * bins, and any may read those of its version.
 */
final class Bins {
  static final int STEP_BITS = 4;
  static final int STEPS = 1 << STEP_BITS;

  /** A word orders the rows of one step. */
  static final int MOST_BIN_BITS = STEP_BITS + Word.TIME_BITS;

  private static final int BLOCKS_A_BIN = 3;

  /** A step lasts 2 to this power of milliseconds. */
  final int stepBits;

  final int entryBytes;

  private final int cells;
  private final int numberBytes;
  private final long stepsOffset;
  private final long startsOffset;
  private final long tablesBytes;

  /** Each bin's tables, after one with only a table of zeros. */
  private final long[] blocks;

  private final long[] words;
  private final long[] numbers;

  /** The bins' blocks that it still has. */
  private final @Nullable Block[] owned;

  Bins(int mostBins, int binBits, int cells, ValueCode code) {
    this.cells = cells;
    stepBits = binBits - STEP_BITS;
    entryBytes = Table.entryBytes(code);
    numberBytes = code.bytes();
    stepsOffset = Memory.wholeLines((long) entryBytes * (Slab.CELL_LEAVES * cells + 1));
    startsOffset = stepsOffset + Memory.wholeLines((STEPS + 1L) * entryBytes * (cells + 1));
    tablesBytes = startsOffset + Memory.wholeLines(((long) STEPS * cells + 1) * Integer.BYTES);
    blocks = new long[mostBins + 1];
    numbers = new long[mostBins];
    words = new long[mostBins];
    owned = new Block[BLOCKS_A_BIN * mostBins];
  }

  /** Makes room for the next bin. Numbers are written as longs, so the last needs a few bytes. */
  void allocate(int bin, int rows, Blocks owner) {
    if (blocks[0] == 0) {
      blocks[0] = owner.allocate(stepsOffset).address();
      Memory.ALL.asSlice(blocks[0], stepsOffset).fill((byte) 0);
    }
    blocks[bin + 1] = replace(BLOCKS_A_BIN * bin, tablesBytes, owner);
    words[bin] = replace(BLOCKS_A_BIN * bin + 1, (long) Integer.BYTES * rows, owner);
    numbers[bin] = replace(BLOCKS_A_BIN * bin + 2, (long) numberBytes * rows + Long.BYTES, owner);
  }

  /** An earlier try at the bin may have left a block. */
  private long replace(int index, long bytes, Blocks owner) {
    retire(index, owner);
    Block block = owner.allocate(bytes);
    owned[index] = block;
    return block.address();
  }

  /** Lets go of the bins before one, but for the last of them, whose table it counts from. */
  void dropBefore(int firstBin, Blocks owner) {
    for (int index = 0; index < BLOCKS_A_BIN * (firstBin - 1); index++) {
      retire(index, owner);
    }
  }

  private void retire(int index, Blocks owner) {
    if (owned[index] instanceof Block block) {
      owner.retire(block);
      owned[index] = null;
    }
  }

  /** The entry for the leaves before one, in the bins before one. */
  long leafEntry(int bin, int leaf) {
    return blocks[bin] + (long) entryBytes * leaf;
  }

  /** How many rows a leaf has before a bin. */
  int rank(int bin, int leaf) {
    long entry = leafEntry(bin, leaf);
    return Table.count(entry + entryBytes) - Table.count(entry);
  }

  /** The entry for the cells before one, up to a step of a bin. */
  long cellEntry(int bin, int step, int cell) {
    return blocks[bin + 1] + stepsOffset + (long) entryBytes * (step * (cells + 1) + cell);
  }

  /** Where a cell's first row at or after a step is noted. */
  long startAt(int bin, int step, int cell) {
    return blocks[bin + 1] + startsOffset + (long) Integer.BYTES * (STEPS * cell + step);
  }

  int start(int bin, int step, int cell) {
    return Memory.getInt(startAt(bin, step, cell));
  }

  long words(int bin) {
    return words[bin];
  }

  long numbers(int bin) {
    return numbers[bin];
  }

  /** The step after the last that has rows before a time in a bin. */
  int stepFrom(int millis) {
    return (millis + (1 << stepBits) - 1) >> stepBits;
  }

  /** A cell's first row at or after a time in a bin, which may be the bin's end. */
  int rowAt(int bin, int millis, int cell) {
    int row = start(bin, millis >> stepBits, cell);
    int left = start(bin, stepFrom(millis), cell) - row;
    long words = words(bin);
    long least = Word.first(millis);
    for (; left > 0; left >>= 1) {
      int half = (left + 1) >> 1;
      row += half & (int) ((Word.at(words, row + half - 1) - least) >> 63);
    }
    return row;
  }
}
