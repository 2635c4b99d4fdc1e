package io.gridfold.hot.slab;

import java.util.Arrays;

/** Stable counting sorts of rows' numbers. One thread uses it at a time. */
public final class RowSort {
  /** The rows, as the last sort left them. */
  public int[] order = {};

  private int[] spare = {};
  private int[] ends = {};
  private int first;

  /**
   * Sorts a range of rows by some bits of their keys, and returns where each key's rows end.
   *
   * @param shift how many low bits are ignored
   */
  public int[] byKey(int[] keys, int from, int until, int shift, int bits) {
    if (order.length < until - from) {
      order = new int[until - from + (until - from) / 4];
      spare = new int[order.length];
    }
    first = from;
    for (int i = 0; i < until - from; i++) {
      order[i] = from + i;
    }
    return again(keys, until - from, shift, bits);
  }

  /** How many of a range of rows have each key. The next call uses the array again. */
  int[] count(int[] keys, int from, int until, int shift, int bits) {
    if (ends.length < 1 << bits) {
      ends = new int[1 << bits];
    }
    int[] counts = ends;
    int mask = (1 << bits) - 1;
    Arrays.fill(counts, 0, mask + 1, 0);
    for (int row = from; row < until; row++) {
      counts[keys[row] >> shift & mask]++;
    }
    return counts;
  }

  /** Sorts the same rows by another key, and keeps their order where that is equal. */
  public int[] again(int[] keys, int count, int shift, int bits) {
    int[] next = count(keys, first, first + count, shift, bits);
    int[] before = order;
    int[] after = spare;
    int mask = (1 << bits) - 1;
    for (int key = 0, start = 0; key <= mask; key++) {
      int rows = next[key];
      next[key] = start;
      start += rows;
    }
    for (int i = 0; i < count; i++) {
      after[next[keys[before[i]] >> shift & mask]++] = before[i];
    }
    order = after;
    spare = before;
    return next;
  }
}
