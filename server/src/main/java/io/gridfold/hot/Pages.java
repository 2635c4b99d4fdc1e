package io.gridfold.hot;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Gives each leaf memory a page at a time, so that it grows without moving. A row's rank is the
 * number of rows that came to its leaf before it. One thread adds, and any may look up the ranks of
 * a version.
 */
final class Pages {
  final int rows;

  private final Memory memory;
  private final int bits;

  /** For each 16 leaves, the addresses of their first pages, then their second ones, and so on. */
  private final AtomicReferenceArray<int[]> addresses;

  private final int[] newest;

  Pages(Memory memory, int leaves, int bits) {
    this.memory = memory;
    this.bits = bits;
    rows = 1 << bits;
    int[][] none = new int[Bounds.parents(leaves)][];
    Arrays.setAll(none, _ -> new int[Bounds.FAN_OUT]);
    addresses = new AtomicReferenceArray<>(none);
    newest = new int[leaves];
  }

  long bytes() {
    return 40L * newest.length;
  }

  /** The address of the page that holds a leaf's row. */
  int page(int leaf, int rank) {
    return addresses.getAcquire(leaf / Bounds.FAN_OUT)[slot(leaf, rank)];
  }

  /** A row's number in its page. */
  int row(int rank) {
    return rank & (rows - 1);
  }

  /** Reads where a leaf's page is listed, whether or not it has one of that rank. */
  int touch(int leaf, int rank) {
    int[] known = addresses.getAcquire(leaf / Bounds.FAN_OUT);
    return known[Math.min(slot(leaf, rank), known.length - 1)];
  }

  /** How many of a leaf's rows from one rank until another lie in one page. */
  int together(int rank, int untilRank) {
    return Math.min(untilRank - rank, rows - row(rank));
  }

  /** The page for a leaf's next row, which has this rank and takes so many bytes. */
  int add(int leaf, int rank, int rowBytes) {
    if (row(rank) == 0) {
      int[] known = addresses.get(leaf / Bounds.FAN_OUT);
      if (slot(leaf, rank) >= known.length) {
        known = Arrays.copyOf(known, 2 * known.length + 2 * Bounds.FAN_OUT);
        addresses.setRelease(leaf / Bounds.FAN_OUT, known);
      }
      newest[leaf] = memory.allocate(rows * rowBytes);
      known[slot(leaf, rank)] = newest[leaf];
    }
    return newest[leaf];
  }

  private int slot(int leaf, int rank) {
    return (rank >> bits) * Bounds.FAN_OUT + (leaf & (Bounds.FAN_OUT - 1));
  }
}
