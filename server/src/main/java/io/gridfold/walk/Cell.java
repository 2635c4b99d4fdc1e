package io.gridfold.walk;

import io.gridfold.reading.Totals;
import io.gridfold.region.Extent;

/**
 * Some rows of a structure, as a walk sees them: bounds on each {@link Column}, and whatever the
 * structure knows of them without reading them. One object may stand for many cells in turn. One
 * thread uses it at a time.
 */
public class Cell {
  private final long[] bounds = new long[2 * Column.COUNT];

  /** On each axis, the first interval of the walk that it meets, and how many it meets. */
  final int[] firsts = new int[Column.AXES];

  final int[] counts = new int[Column.AXES];

  /** The set of axes on which some edge crosses it, and the set on which the box's edge does. */
  int divided;

  int stickingOut;

  /** The places that have yet to get its rows, as a mask. */
  long open;

  /** Those of them whose edge may cross it. */
  long crossing;

  /** Whether every row meets the filter's conditions. */
  boolean matches;

  /** Both ends are included. They need not be tight. */
  public final void setBounds(int column, long least, long greatest) {
    bounds[2 * column] = least;
    bounds[2 * column + 1] = greatest;
  }

  public final long least(int column) {
    return bounds[2 * column];
  }

  public final long greatest(int column) {
    return bounds[2 * column + 1];
  }

  /** Takes over the bounds of another, and what the walk has found of it. */
  public final void copy(Cell other) {
    System.arraycopy(other.bounds, 0, bounds, 0, 2 * Column.COUNT);
    System.arraycopy(other.firsts, 0, firsts, 0, Column.AXES);
    System.arraycopy(other.counts, 0, counts, 0, Column.AXES);
    divided = other.divided;
    stickingOut = other.stickingOut;
    open = other.open;
    crossing = other.crossing;
    matches = other.matches;
  }

  public final Extent extent() {
    return new Extent(
        (int) least(Column.LON),
        (int) least(Column.LAT),
        (int) greatest(Column.LON),
        (int) greatest(Column.LAT));
  }

  /** What {@link Walk#enter} found, with {@link #crossing}. Its children are entered with these. */
  public final long open() {
    return open;
  }

  public final long crossing() {
    return crossing;
  }

  /** How many squares of the walk it met when it was entered. */
  public final int squares() {
    return counts[Column.LON] * counts[Column.LAT];
  }

  protected final boolean isInOneSpan() {
    return counts[Column.TIME] == 1;
  }

  /** Whether it can be taken whole even if it meets several spans of time. */
  protected boolean dividesTime() {
    return false;
  }

  /**
   * Adds the totals of all its rows to a bucket, or returns false. It may put that off until its
   * structure has been walked. If it {@link #dividesTime}, the bucket is its first span's, and each
   * later span's is {@link Walk#squares} further on.
   */
  public boolean addTotals(Totals totals, int bucket) {
    return false;
  }

  /** The same for those of its rows that meet a filter's conditions. */
  public boolean addMatching(RowFilter conditions, Totals totals, int bucket) {
    return false;
  }
}
