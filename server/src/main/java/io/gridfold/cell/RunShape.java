package io.gridfold.cell;

import io.gridfold.walk.RowChunk;

/**
 * How a run's rows are divided.
 *
 * @param leafRows a cell with more rows than this splits
 * @param slabRows about how many rows, close in time, share one tree
 * @param timelines whether each parent of leaves gets a {@link Timeline}
 */
public record RunShape(int leafRows, int slabRows, boolean timelines) {
  static final int MAX_LEAF_ROWS = RowChunk.MOST_ROWS;

  public RunShape {
    if (leafRows < 2 || leafRows > MAX_LEAF_ROWS) {
      throw new IllegalArgumentException(
          "leaf-rows must be from 2 to " + MAX_LEAF_ROWS + " but is " + leafRows);
    }
    if (slabRows < 1) {
      throw new IllegalArgumentException("slab-rows must be 1 or more but is " + slabRows);
    }
  }

  /** Rows in a piece of a timeline. */
  int pieceRows() {
    return Math.min(MAX_LEAF_ROWS, 2 * leafRows);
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
