package io.gridfold.cell;

/** The intervals along one axis of a search, cut down to its clip. One thread uses it. */
final class Axis {
  private final long[] edges;

  /** The interval last found, which is usually the next one too. */
  private int last;

  Axis(long[] unclipped, long from, long until) {
    edges = new long[unclipped.length];
    for (int i = 0; i < edges.length; i++) {
      edges[i] = Math.min(Math.max(unclipped[i], from), until);
    }
  }

  static Axis of(int[] unclipped, long from, long until) {
    long[] widened = new long[unclipped.length];
    for (int i = 0; i < widened.length; i++) {
      widened[i] = unclipped[i];
    }
    return new Axis(widened, from, until);
  }

  int intervals() {
    return edges.length - 1;
  }

  /** Where an interval starts, and the one before it ends. */
  long edge(int interval) {
    return edges[interval];
  }

  /** The interval that holds a number: -1 before the first, {@link #intervals} after the last. */
  int interval(long number) {
    if (number < edges[last]) {
      return last == 0 ? -1 : search(number);
    }
    if (number < edges[last + 1]) {
      return last;
    }
    return last + 2 == edges.length ? last + 1 : search(number);
  }

  private int search(long number) {
    int low = 0;
    int high = edges.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (edges[middle] <= number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    last = Math.clamp(low - 1, 0, edges.length - 2);
    return low - 1;
  }
}
