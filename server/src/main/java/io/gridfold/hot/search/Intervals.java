package io.gridfold.hot.search;

/**
 * The ranges of time that are searched in a slab together, in milliseconds since it began. Each has
 * the bucket of its own number in a {@code Tally}. One thread uses it at a time.
 */
final class Intervals {
  static final int MOST = 96;

  final int[] from = new int[MOST];
  final int[] until = new int[MOST];

  /** Whether its extremes must be exact. Otherwise they are those of some of its rows. */
  final boolean[] seeksExtremes = new boolean[MOST];

  int size;

  int add(int fromMillis, int untilMillis, boolean extremes) {
    from[size] = fromMillis;
    until[size] = untilMillis;
    seeksExtremes[size] = extremes;
    return size++;
  }
}
