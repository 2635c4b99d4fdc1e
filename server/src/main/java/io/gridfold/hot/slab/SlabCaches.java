package io.gridfold.hot.slab;

/** The totals that searches have noted of one slab. They hold wherever its bins are read from. */
public record SlabCaches(SavedTotals boxes, SavedSelections selections, RangeTotals ranges) {
  SlabCaches(int savedBoxes, int mostBins, ValueCode code) {
    this(
        new SavedTotals(savedBoxes, mostBins, code),
        new SavedSelections(savedBoxes),
        new RangeTotals());
  }

  public long bytes() {
    return boxes.bytes() + selections.bytes() + ranges.bytes();
  }
}
