package io.gridfold.hot.slab;

/**
 * The totals that searches have noted of one slab. They hold wherever its bins are read from.
 *
 * @param identity stands for the slab in the node's {@link FilterCache}
 */
public record SlabCaches(SavedTotals boxes, SavedSelections selections, Object identity) {
  SlabCaches(int savedBoxes, int mostBins, ValueCode code) {
    this(
        new SavedTotals(savedBoxes, mostBins, code), new SavedSelections(savedBoxes), new Object());
  }

  public long bytes() {
    return boxes.bytes() + selections.bytes();
  }
}
