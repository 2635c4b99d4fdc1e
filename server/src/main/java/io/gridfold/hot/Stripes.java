package io.gridfold.hot;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * A slab's rows by leaf, in order of time. A leaf has three columns with room to grow: longitudes,
 * numbers and latitudes. A cell's leaves share a block, which is copied when one of them is full.
 * Rows are only appended, so any copy of a column serves a search that has found it. One thread
 * writes, and any may read.
 */
final class Stripes {
  /** A column has room for a multiple of this, so that it begins on a cache line. */
  private static final int ROOM_ROWS = 32;

  /** Every number is written as a long, so a column's last few rows stay free. */
  static final int SPARE_ROWS = 3;

  /** A leaf's words: for each column, where its first rank is or was, and then its origin. */
  private static final int LONS = 0;

  private static final int NUMBERS = 1;
  private static final int LATS = 2;
  private static final int ORIGIN = 3;
  private static final int WORDS = 4;

  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  private final int numberBytes;
  private final long[] leaves;
  private final @Nullable Block[] blocks;

  Stripes(Splits splits, ValueCode code) {
    numberBytes = code.bytes();
    leaves = new long[WORDS * splits.leaves()];
    blocks = new Block[splits.leaves() / Slab.CELL_LEAVES];
    for (int leaf = 0; leaf < splits.leaves(); leaf++) {
      leaves[WORDS * leaf + ORIGIN] = splits.origin(leaf);
    }
  }

  long heapBytes() {
    return (long) Long.BYTES * leaves.length;
  }

  /** Brings in what it knows of some of a cell's leaves, and returns a number to keep. */
  long touch(int cell, long some) {
    long seen = 0;
    for (long rest = some; rest != 0; rest &= rest - 1) {
      int at = WORDS * (Slab.CELL_LEAVES * cell + Long.numberOfTrailingZeros(rest));
      seen += leaves[at + LONS] + leaves[at + ORIGIN];
    }
    return seen;
  }

  int lonOrigin(int leaf) {
    return (int) (leaves[WORDS * leaf + ORIGIN] >> 32);
  }

  int latOrigin(int leaf) {
    return (int) leaves[WORDS * leaf + ORIGIN];
  }

  /** The size of a coordinate that counts from an origin. */
  static int bytes(int origin) {
    return Short.BYTES << ((~origin & (origin - 1)) >>> 31);
  }

  long lons(int leaf) {
    return column(leaf, LONS);
  }

  long numbers(int leaf) {
    return column(leaf, NUMBERS);
  }

  long lats(int leaf) {
    return column(leaf, LATS);
  }

  private long column(int leaf, int column) {
    return (long) WORD.getAcquire(leaves, WORDS * leaf + column);
  }

  /** For how many rows a leaf has room, if it still has its first. */
  int room(int leaf) {
    return (int) (numbers(leaf) - lons(leaf)) / bytes(lonOrigin(leaf));
  }

  /**
   * Copies a range of the ranks of each of a cell's leaves to a block in which they may grow to a
   * later rank. No search may want the earlier ranks any more.
   */
  void move(int cell, int[] fromRanks, int[] untilRanks, int[] laterRanks, Blocks owner) {
    int first = Slab.CELL_LEAVES * cell;
    long size = 0;
    for (int i = 0; i < Slab.CELL_LEAVES; i++) {
      for (int column = LONS; column <= LATS; column++) {
        size += bytes(first + i, column) * roomFor(fromRanks[i], laterRanks[i]);
      }
    }
    Block block = owner.allocate(size);
    long address = block.address();
    for (int i = 0; i < Slab.CELL_LEAVES; i++) {
      for (int column = LONS; column <= LATS; column++) {
        long bytes = bytes(first + i, column);
        long skipped = bytes * (fromRanks[i] & -ROOM_ROWS);
        if (untilRanks[i] > 0) {
          Memory.copy(
              column(first + i, column) + skipped, address, bytes * untilRanks[i] - skipped);
        }
        WORD.setRelease(leaves, WORDS * (first + i) + column, address - skipped);
        address += bytes * roomFor(fromRanks[i], laterRanks[i]);
      }
    }
    if (blocks[cell] instanceof Block old) {
      owner.retire(old);
    }
    blocks[cell] = block;
  }

  private long bytes(int leaf, int column) {
    return column == NUMBERS
        ? numberBytes
        : bytes(column == LONS ? lonOrigin(leaf) : latOrigin(leaf));
  }

  private static int roomFor(int fromRank, int untilRank) {
    int endRank = Math.ceilDiv(untilRank + SPARE_ROWS, ROOM_ROWS) * ROOM_ROWS;
    return untilRank == 0 ? 0 : endRank - (fromRank & -ROOM_ROWS);
  }
}
