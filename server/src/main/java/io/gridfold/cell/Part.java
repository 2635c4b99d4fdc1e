package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.StoredRows;
import io.gridfold.walk.RowFilter;
import java.util.Iterator;

/** Some of a tile's readings, none of which is in another part. Any thread may read it. */
public sealed interface Part extends RunSource permits Run, Tail {
  /** No row was first stored after this cut. */
  long lastCut();

  /**
   * The rows in a box whose cuts are after one, in small batches, some of which may be empty. It
   * may leave out rows that the filter does not take.
   */
  Iterator<StoredRows> scan(Box box, RowFilter filter, long sinceCut);

  default Iterator<StoredRows> scan(Box box) {
    return scan(box, RowFilter.NONE, Cuts.EVER);
  }

  /** Marks the arrivals that this part holds. Only the tile's writer calls it. */
  void markHeld(Arrivals arrivals);
}
