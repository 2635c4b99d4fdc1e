package io.gridfold.region;

import io.gridfold.env.Turn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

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
  private int rows;
  private int strips;

  /** What {@link #gatherIfFew} fills. */
  private @Nullable Points few;

  public Points(int mostRows) {
    lonsE7 = new int[Long.SIZE * Math.ceilDiv(mostRows, Long.SIZE)];
    latsE7 = new int[lonsE7.length];
  }

  public void setRows(int count) {
    rows = count;
    strips = Math.ceilDiv(rows, Long.SIZE);
  }

  int strips() {
    return strips;
  }

  /** A mask of all its rows, of which there is one at least. */
  long[] all() {
    long[] mask = new long[strips];
    Arrays.fill(mask, -1);
    mask[strips - 1] = -1L >>> -rows;
    return mask;
  }

  /**
   * The masked rows side by side, until the next call. Null if there are none, or they would fill
   * over half as many strips.
   */
  @Nullable Points gatherIfFew(long[] mask) {
    int count = 0;
    int usedStrips = 0;
    for (int strip = 0; strip < strips; strip++) {
      count += Long.bitCount(mask[strip]);
      usedStrips += mask[strip] == 0 ? 0 : 1;
    }
    if (count == 0 || 2 * Math.ceilDiv(count, Long.SIZE) > usedStrips) {
      return null;
    }
    if (few == null) {
      few = new Points(lonsE7.length / 2);
    }
    few.setRows(count);
    int[] lons = few.lonsE7;
    int[] lats = few.latsE7;
    for (int strip = 0, at = 0; strip < strips; strip++) {
      for (long rest = mask[strip]; rest != 0; rest &= rest - 1, at++) {
        int row = Long.SIZE * strip + Long.numberOfTrailingZeros(rest);
        lons[at] = lonsE7[row];
        lats[at] = latsE7[row];
      }
    }
    return few;
  }

  /** Keeps those of the rows that were gathered by a mask which are in the gathered ones' mask. */
  void scatter(long[] kept, long[] mask) {
    for (int strip = 0, at = 0; strip < strips; strip++) {
      int count = Long.bitCount(mask[strip]);
      if (count > 0) {
        long first = kept[at >>> 6] >>> at;
        long second = kept[(at + count - 1) >>> 6] << 1 << ~at;
        mask[strip] = Long.expand(first | second, mask[strip]);
        at += count;
      }
    }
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
