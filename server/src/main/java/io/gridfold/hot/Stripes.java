package io.gridfold.hot;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * A slab's rows by leaf, in order of time. A leaf has three columns with room to grow: longitudes,
 * numbers and latitudes. A cell's leaves share a block, which is copied when one of them is full.
 * Rows are only appended, so the newest copy serves every version. One thread writes, and any may
 * read.
 */
final class Stripes {
  /** A column has room for a multiple of this, so that it begins on a cache line. */
  private static final int ROOM_BITS = 5;

  /** Every number is written as a long, so a column's last few rows stay free. */
  static final int SPARE_ROWS = 3;

  private static final int ROOM_FIELD_BITS = 22;
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  private final int numberBytes;

  /** For each leaf, its address and room in one word, and then its origin. */
  private final long[] leaves;

  private final @Nullable Block[] blocks;

  Stripes(Splits splits, ValueCode code) {
    numberBytes = code.bytes();
    leaves = new long[2 * splits.leaves()];
    blocks = new Block[splits.leaves() / Slab.CELL_LEAVES];
    for (int leaf = 0; leaf < splits.leaves(); leaf++) {
      leaves[2 * leaf + 1] = splits.origin(leaf);
    }
  }

  /** Where a leaf's columns are now. The static methods take it apart. */
  long columns(int leaf) {
    return (long) WORD.getAcquire(leaves, 2 * leaf);
  }

  /** Brings in what it knows of some of a cell's leaves, and returns a number to keep. */
  long touch(int cell, long some) {
    long seen = 0;
    for (long rest = some; rest != 0; rest &= rest - 1) {
      seen += leaves[2 * (Slab.CELL_LEAVES * cell + Long.numberOfTrailingZeros(rest))];
    }
    return seen;
  }

  int lonOrigin(int leaf) {
    return (int) (leaves[2 * leaf + 1] >> 32);
  }

  int latOrigin(int leaf) {
    return (int) leaves[2 * leaf + 1];
  }

  /** The size of a coordinate that counts from an origin. */
  static int bytes(int origin) {
    return Short.BYTES << ((~origin & (origin - 1)) >>> 31);
  }

  static int room(long columns) {
    return (int) (columns & ((1 << ROOM_FIELD_BITS) - 1)) << ROOM_BITS;
  }

  static long lons(long columns) {
    return (columns >>> ROOM_FIELD_BITS) * Memory.LINE_BYTES;
  }

  long numbers(int leaf, long columns) {
    return lons(columns) + (long) bytes(lonOrigin(leaf)) * room(columns);
  }

  long lats(int leaf, long columns) {
    return numbers(leaf, columns) + (long) numberBytes * room(columns);
  }

  /** Copies a cell's rows to a block in which each leaf has room for at least so many. */
  void move(int cell, int[] rows, int[] leastRooms, Blocks owner) {
    int first = Slab.CELL_LEAVES * cell;
    long size = 0;
    for (int i = 0; i < Slab.CELL_LEAVES; i++) {
      size += (long) rowBytes(first + i) * roomFor(leastRooms[i]);
    }
    Block block = owner.allocate(size);
    long address = block.address();
    for (int i = 0; i < Slab.CELL_LEAVES; i++) {
      int leaf = first + i;
      int room = roomFor(leastRooms[i]);
      long old = columns(leaf);
      long moved = (address / Memory.LINE_BYTES) << ROOM_FIELD_BITS | room >> ROOM_BITS;
      if (rows[i] > 0) {
        Memory.copy(lons(old), lons(moved), (long) bytes(lonOrigin(leaf)) * rows[i]);
        Memory.copy(numbers(leaf, old), numbers(leaf, moved), (long) numberBytes * rows[i]);
        Memory.copy(lats(leaf, old), lats(leaf, moved), (long) bytes(latOrigin(leaf)) * rows[i]);
      }
      WORD.setRelease(leaves, 2 * leaf, moved);
      address += (long) rowBytes(leaf) * room;
    }
    if (blocks[cell] instanceof Block old) {
      owner.retire(old);
    }
    blocks[cell] = block;
  }

  private int rowBytes(int leaf) {
    return bytes(lonOrigin(leaf)) + numberBytes + bytes(latOrigin(leaf));
  }

  private static int roomFor(int rows) {
    return rows == 0 ? 0 : Math.ceilDiv(rows + SPARE_ROWS, 1 << ROOM_BITS) << ROOM_BITS;
  }
}
