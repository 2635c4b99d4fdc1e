package io.gridfold.reading;

import java.util.Arrays;

/**
 * For each of some rows, a cut by which it had been stored. That may be later than the cut which
 * first brought it, and is never earlier. Neighbours with one cut form a <b>stretch</b>. Immutable.
 */
public final class Cuts {
  /** Every row has been stored since this cut. */
  public static final long EVER = -1;

  private final int[] starts;
  private final long[] cuts;
  private final int stretches;
  private final int rows;

  private Cuts(int[] starts, long[] cuts, int stretches, int rows) {
    this.starts = starts;
    this.cuts = cuts;
    this.stretches = stretches;
    this.rows = rows;
  }

  public static Cuts of(long cut, int rows) {
    return new Builder().add(cut, rows).build();
  }

  public int stretches() {
    return stretches;
  }

  public long cut(int stretch) {
    return cuts[stretch];
  }

  public int from(int stretch) {
    return starts[stretch];
  }

  public int until(int stretch) {
    return stretch + 1 < stretches ? starts[stretch + 1] : rows;
  }

  public int rows(int stretch) {
    return until(stretch) - from(stretch);
  }

  /** The latest of them, or {@link #EVER} if there are no rows. */
  public long last() {
    return Arrays.stream(cuts, 0, stretches).max().orElse(EVER);
  }

  public long ofRow(int row) {
    return cuts[stretchOf(row)];
  }

  public Cuts range(int from, int until) {
    return new Builder().add(this, from, until).build();
  }

  public long heapBytes() {
    return (long) (Integer.BYTES + Long.BYTES) * cuts.length;
  }

  private int stretchOf(int row) {
    int found = Arrays.binarySearch(starts, 0, stretches, row);
    return found >= 0 ? found : -found - 2;
  }

  /** One thread uses it at a time. */
  public static final class Builder {
    private int[] starts = new int[1];
    private long[] cuts = new long[1];
    private int stretches;
    private int rows;

    public Builder add(long cut, int moreRows) {
      if (moreRows > 0 && (stretches == 0 || cuts[stretches - 1] != cut)) {
        if (stretches == cuts.length) {
          starts = Arrays.copyOf(starts, 2 * stretches);
          cuts = Arrays.copyOf(cuts, 2 * stretches);
        }
        starts[stretches] = rows;
        cuts[stretches++] = cut;
      }
      rows += moreRows;
      return this;
    }

    /** Adds those of a range of other rows. */
    public Builder add(Cuts others, int from, int until) {
      for (int stretch = others.stretchOf(from), row = from; row < until; stretch++) {
        int end = Math.min(until, others.until(stretch));
        add(others.cut(stretch), end - row);
        row = end;
      }
      return this;
    }

    /** Those so far, without a copy. Adding more does not change them. */
    public Cuts build() {
      return new Cuts(starts, cuts, stretches, rows);
    }
  }
}
