package io.gridfold.hot;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Gives each leaf's rows positions in some columns, a page at a time, so that a leaf grows without
 * moving. A row's rank is the number of rows that came to its leaf before it. One thread adds, and
 * any may look up the ranks of a version.
 */
final class Pages {
  final int rows;

  private final int bits;
  private final int blockBits;

  /** The columns that each kind of leaf uses. A block has pages of one kind. */
  private final List<List<Column>> kinds;

  /** For each 16 leaves, where their first pages begin, then their second ones, and so on. */
  private final AtomicReferenceArray<int[]> starts;

  private final int[] nextOfLeaf;
  private final int[] nextOfKind;
  private int blocks;
  private long bytes;

  Pages(int leaves, int bits, int blockBits, List<List<Column>> kinds) {
    this.bits = bits;
    this.blockBits = blockBits;
    this.kinds = kinds;
    rows = 1 << bits;
    int[][] none = new int[Bounds.parents(leaves)][];
    Arrays.setAll(none, _ -> new int[Bounds.FAN_OUT]);
    starts = new AtomicReferenceArray<>(none);
    nextOfLeaf = new int[leaves];
    nextOfKind = new int[kinds.size()];
    bytes = 24L * leaves;
  }

  /** Blocks for an eighth of the leaves' pages, so that little is allocated before it is needed. */
  static int blockBits(int leaves, int pageBits) {
    return pageBits + Math.max(0, Integer.numberOfTrailingZeros(leaves) - 3);
  }

  long bytes() {
    return bytes;
  }

  int position(int leaf, int rank) {
    return starts.getAcquire(leaf / Bounds.FAN_OUT)[slot(leaf, rank)] + (rank & (rows - 1));
  }

  /** Reads where a leaf's page is listed, whether or not it has one of that rank. */
  int touch(int leaf, int rank) {
    int[] known = starts.getAcquire(leaf / Bounds.FAN_OUT);
    return known[Math.min(slot(leaf, rank), known.length - 1)];
  }

  /** How many of a leaf's rows from one rank until another lie together. */
  int together(int rank, int untilRank) {
    return Math.min(untilRank - rank, rows - (rank & (rows - 1)));
  }

  /** The position for a leaf's next row, which has this rank. */
  int add(int leaf, int rank, int kind) {
    if ((rank & (rows - 1)) == 0) {
      openPage(leaf, rank, kind);
    }
    return nextOfLeaf[leaf]++;
  }

  private void openPage(int leaf, int rank, int kind) {
    if ((nextOfKind[kind] & ((1 << blockBits) - 1)) == 0) {
      for (Column column : kinds.get(kind)) {
        bytes += column.allocate(blocks);
      }
      nextOfKind[kind] = blocks++ << blockBits;
    }
    int[] known = starts.get(leaf / Bounds.FAN_OUT);
    if (slot(leaf, rank) >= known.length) {
      known = Arrays.copyOf(known, 2 * known.length + 2 * Bounds.FAN_OUT);
      starts.setRelease(leaf / Bounds.FAN_OUT, known);
    }
    known[slot(leaf, rank)] = nextOfKind[kind];
    nextOfLeaf[leaf] = nextOfKind[kind];
    nextOfKind[kind] += rows;
  }

  private int slot(int leaf, int rank) {
    return (rank >> bits) * Bounds.FAN_OUT + (leaf & (Bounds.FAN_OUT - 1));
  }
}
