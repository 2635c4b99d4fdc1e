package io.gridfold.cell;

import io.gridfold.walk.RowChunk;

/**
 * How a run's rows are divided.
 *
 * @param leafRows a cell with more rows than this splits
 * @param slabRows about the most rows, close in time, that share one tree
 * @param hourMillis rows that span no more than this are asked for over short windows
 */
public record RunShape(int leafRows, int slabRows, long hourMillis) {
  static final int MAX_LEAF_ROWS = RowChunk.MOST_ROWS;

  private static final int MOST_THINNING = 32;

  /** A feed that fills so many slabs in an hour is served best by full ones. */
  private static final int FULL_SLABS_AN_HOUR = 300;

  public RunShape {
    if (leafRows < 2 || leafRows > MAX_LEAF_ROWS) {
      throw new IllegalArgumentException(
          "leaf-rows must be from 2 to " + MAX_LEAF_ROWS + " but is " + leafRows);
    }
    if (slabRows < 1) {
      throw new IllegalArgumentException("slab-rows must be 1 or more but is " + slabRows);
    }
  }

  /** One tree for all but the stragglers. */
  public static RunShape thick(int leafRows) {
    return new RunShape(leafRows, Integer.MAX_VALUE, 0);
  }

  /**
   * How many slabs suit so many rows of such a span. A window's end reads every leaf of a slab that
   * its box meets, while a box's edge reads some of every slab. Their sum is least when a slab's
   * span goes with the cube root of the time between rows. See journal/side-runs.md.
   */
  int slabs(int rows, long spanMillis) {
    double byRows = (double) rows / slabRows;
    double byTime =
        spanMillis < hourMillis
            ? (double) spanMillis / (double) hourMillis * FULL_SLABS_AN_HOUR
            : 0;
    double best = StrictMath.cbrt(byRows * byTime * byTime);
    return (int) Math.max(1, Math.round(Math.clamp(best, byRows, MOST_THINNING * byRows)));
  }

  /** The rows in each child but the last of a cell that has more than a leaf's. */
  int childRows(int rows) {
    int childRows = leafRows;
    while ((long) childRows * fanOut() < rows) {
      childRows *= fanOut();
    }
    return childRows;
  }

  /** Siblings in a block. Tiny leaves get fewer, so that a few rows make a deep tree. */
  int fanOut() {
    return Math.min(Cells.MAX, leafRows);
  }
}
