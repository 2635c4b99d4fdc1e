package io.gridfold.kernel;

import java.util.Arrays;

/**
 * The tags of 16 bits that pass a test, in the forms that kernels take. A tag passes if its low
 * nine bits do, and its other seven too. Any thread may use it.
 */
public final class TagSet {
  public static final TagSet ALL = new TagSet(new int[0], new int[0]);

  public static final int LOW_BITS = 9;
  static final int LOW_MASK = (1 << LOW_BITS) - 1;

  /** So many ints have a bit for each low part. Those of the high parts follow. */
  static final int LOW_INTS = (1 << LOW_BITS) / Integer.SIZE;

  /** Two ranges of low parts hold all that fail an arc, and two of high parts most lists. */
  private static final int FEW_EDGES = 4;

  /** The numbers at which the verdict changes, in order. Lower ones pass. Nobody changes them. */
  public final int[] lowEdges;

  public final int[] highEdges;

  final int[] bits = new int[2 * LOW_INTS];

  /**
   * For the low parts and then for the high ones, two ranges that fail: each one's first number and
   * its size, with their signs flipped. Empty if more ranges fail.
   */
  final short[] ranges;

  public TagSet(int[] lowEdges, int[] highEdges) {
    this.lowEdges = lowEdges;
    this.highEdges = highEdges;
    Arrays.fill(bits, -1);
    flip(lowEdges, 0);
    flip(highEdges, LOW_INTS);
    ranges = new short[Math.max(lowEdges.length, highEdges.length) > FEW_EDGES ? 0 : 2 * FEW_EDGES];
    if (ranges.length > 0) {
      setRanges(lowEdges, 0);
      setRanges(highEdges, FEW_EDGES);
    }
  }

  private void flip(int[] edges, int firstInt) {
    for (int edge : edges) {
      for (int at = edge >> 5; at < LOW_INTS; at++) {
        bits[firstInt + at] ^= at == edge >> 5 ? -1 << edge : -1;
      }
    }
  }

  private void setRanges(int[] edges, int first) {
    int end = 1 << LOW_BITS;
    for (int at = 0; at < FEW_EDGES; at += 2) {
      int from = at < edges.length ? edges[at] : end;
      int until = at + 1 < edges.length ? edges[at + 1] : end;
      ranges[first + at] = (short) (from ^ Short.MIN_VALUE);
      ranges[first + at + 1] = (short) ((until - from) ^ Short.MIN_VALUE);
    }
  }

  public boolean hasAll() {
    return lowEdges.length + highEdges.length == 0;
  }

  /** 1 if a tag passes, and else 0. */
  int verdict(int tag) {
    int high = tag >>> LOW_BITS;
    return bits[(tag & LOW_MASK) >>> 5] >>> tag & bits[LOW_INTS + (high >>> 5)] >>> high & 1;
  }
}
