package io.gridfold.region;

import io.gridfold.env.Turn;

/**
 * Some rows' positions, to be tested together. They come in strips of 64, and a mask has a word for
 * each strip and a bit for each row. One thread uses it at a time.
 */
public final class Points {
  /** The test of one position that has the last word. */
  interface Exact {
    boolean holds(int lonE7, int latE7);
  }

  public final int[] lonsE7;
  public final int[] latsE7;
  private int strips;

  public Points(int mostRows) {
    lonsE7 = new int[Long.SIZE * Math.ceilDiv(mostRows, Long.SIZE)];
    latsE7 = new int[lonsE7.length];
  }

  public void setRows(int rows) {
    strips = Math.ceilDiv(rows, Long.SIZE);
  }

  int strips() {
    return strips;
  }

  /** Puts each doubtful row in the mask, or takes it out, by the exact test. */
  void settle(long[] doubtful, Exact test, long[] mask) {
    int last = -1;
    boolean held = false;
    for (int strip = 0; strip < strips; strip++) {
      for (long rest = doubtful[strip]; rest != 0; rest &= rest - 1) {
        int row = Long.SIZE * strip + Long.numberOfTrailingZeros(rest);
        // Many parked cars may share one point.
        if (last < 0 || lonsE7[row] != lonsE7[last] || latsE7[row] != latsE7[last]) {
          Turn.giveWay();
          held = test.holds(lonsE7[row], latsE7[row]);
          last = row;
        }
        mask[strip] = held ? mask[strip] | 1L << row : mask[strip] & ~(1L << row);
      }
    }
  }
}
