package io.gridfold.hot;

/** Rows that a search has listed and will read next, each run in one page. One thread uses it. */
final class Runs {
  /** So few that all their pieces fit in a {@link Selection}, and their lines in the cache. */
  private static final int CAPACITY =
      Selection.CAPACITY * Pieces.ROWS / HotShape.MOST_PAGE_ROWS - 1;

  final int[] leaves = new int[CAPACITY];
  final int[] crossings = new int[CAPACITY];
  final int[] pages = new int[CAPACITY];
  final int[] froms = new int[CAPACITY];
  final int[] untils = new int[CAPACITY];

  /** Where the same rows begin in the slab's other copy. */
  final int[] binRanks = new int[CAPACITY];

  int size;

  /** Says whether it is full. */
  boolean add(int leaf, int crossing, int page, int from, int until) {
    leaves[size] = leaf;
    crossings[size] = crossing;
    pages[size] = page;
    froms[size] = from;
    untils[size] = until;
    return ++size == CAPACITY;
  }
}
