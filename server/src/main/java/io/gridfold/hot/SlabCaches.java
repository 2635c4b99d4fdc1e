package io.gridfold.hot;

/** The totals that searches have noted of one slab. They hold wherever its bins are read from. */
record SlabCaches(SavedTotals boxes, SavedSelections selections, RangeTotals ranges) {
  SlabCaches(int savedBoxes, int mostBins, ValueCode code) {
    this(
        new SavedTotals(savedBoxes, mostBins, code),
        new SavedSelections(savedBoxes),
        new RangeTotals());
  }

  long bytes() {
    return boxes.bytes() + selections.bytes() + ranges.bytes();
  }
}
