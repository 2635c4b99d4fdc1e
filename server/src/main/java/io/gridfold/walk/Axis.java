package io.gridfold.walk;

/** The intervals along one axis of a search, cut down to its clip. One thread uses it. */
public final class Axis {
  private final long[] edges;

  /** The second edge before it was clipped, and the intervals in 2^64 units from there on. */
  private final long origin;

  private final long perUnit;

  /** The interval last found, which is usually the next one too. */
  private int last;

  Axis(long[] unclipped, long from, long until) {
    edges = new long[unclipped.length];
    for (int i = 0; i < edges.length; i++) {
      edges[i] = Math.min(Math.max(unclipped[i], from), until);
    }
    origin = unclipped[1];
    double inner = (double) unclipped[edges.length - 2] - (double) origin;
    perUnit = edges.length < 4 ? 0 : (long) (0x1p64 * (edges.length - 3) / inner);
  }

  static Axis of(int[] unclipped, long from, long until) {
    long[] widened = new long[unclipped.length];
    for (int i = 0; i < widened.length; i++) {
      widened[i] = unclipped[i];
    }
    return new Axis(widened, from, until);
  }

  Axis within(long from, long until) {
    return new Axis(edges, from, until);
  }

  public int intervals() {
    return edges.length - 1;
  }

  /** Where an interval starts, and the one before it ends. */
  public long edge(int interval) {
    return edges[interval];
  }

  /** The first interval that ends after a number, or one past the last. */
  public int firstFrom(long number) {
    return interval(Math.max(number, edges[0]));
  }

  /** Whether there is such an interval, and it begins before a number. */
  public boolean begins(int interval, long before) {
    return interval < intervals() && edges[interval] < Math.min(before, edges[intervals()]);
  }

  /** The interval that holds a number: -1 before the first, {@link #intervals} after the last. */
  public int interval(long number) {
    return edges.length > 2 && ((number - edges[last]) | (edges[last + 1] - 1 - number)) >= 0
        ? last
        : guess(number);
  }

  /** The same for numbers that come in no order. Most axes are divided evenly. */
  public int guess(long number) {
    // It works on the signs of differences, since branches here would often be mispredicted.
    if (edges.length == 2) {
      return 1 + (int) ((number - edges[0]) >> 63) + (int) ((number - edges[1]) >> 63);
    }
    int guess = Math.clamp(Math.multiplyHigh(number - origin, perUnit) + 1, 0, edges.length - 2);
    if (((number - edges[guess]) | (edges[guess + 1] - 1 - number)) >= 0) {
      last = guess;
      return guess;
    }
    int found = 0;
    for (int left = edges.length; left > 1; left -= left >>> 1) {
      int half = left >>> 1;
      found += half & ~(int) ((number - edges[found + half]) >> 63);
    }
    last = Math.min(found, edges.length - 2);
    return found + (int) ((number - edges[0]) >> 63);
  }
}
