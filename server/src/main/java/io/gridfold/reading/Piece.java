package io.gridfold.reading;

import java.util.Arrays;

/**
 * A fixed part of the world's heat map, with 64 by 64 cells. At a level L, a cell is 3 * 2^L wide
 * and 2 * 2^L high, in 1e-7 degree, so it is square near latitude 48. Pieces and cells are counted
 * from longitude -180 and latitude -90.
 */
public record Piece(int level, int x, int y) {
  public static final int SIDE = 64;
  public static final int CELLS = SIDE * SIDE;
  public static final int TOP_LEVEL = 24;

  /**
   * How a piece is asked for.
   *
   * @param panes its time is so many equal panes, and moves on by whole ones. With none, nobody
   *     will ask for this time again
   */
  public record Asked(Piece piece, int panes) {}

  /** The world's column of cells that holds a longitude. */
  public static int column(int level, int lonE7) {
    return (int) ((((long) lonE7 - Box.ALL.lonFromE7()) >> level) / 3);
  }

  /** The world's row of cells that holds a latitude. */
  public static int row(int level, int latE7) {
    return (latE7 - Box.ALL.latFromE7()) >> (level + 1);
  }

  public static Piece around(int level, int lonE7, int latE7) {
    return new Piece(level, column(level, lonE7) / SIDE, row(level, latE7) / SIDE);
  }

  /** Its place within the world, for all time. */
  public Box box() {
    return new Box(lonEdge(0), lonEdge(SIDE), latEdge(0), latEdge(SIDE), 0, Box.FOREVER);
  }

  /** Its cells in a range of time, which {@code panes} must divide. */
  public Buckets during(long fromMillis, long untilMillis, int panes) {
    int[] lons = new int[SIDE + 1];
    int[] lats = new int[SIDE + 1];
    Arrays.setAll(lons, this::lonEdge);
    Arrays.setAll(lats, this::latEdge);
    return new Buckets(
        lons, lats, new long[] {fromMillis, untilMillis}, null, new Asked(this, panes));
  }

  private int lonEdge(int line) {
    long east = ((long) SIDE * x + line) * (3L << level);
    return (int) Math.min(Box.ALL.lonFromE7() + east, Box.ALL.lonUntilE7());
  }

  private int latEdge(int line) {
    long north = ((long) SIDE * y + line) * (2L << level);
    return (int) Math.min(Box.ALL.latFromE7() + north, Box.ALL.latUntilE7());
  }
}
