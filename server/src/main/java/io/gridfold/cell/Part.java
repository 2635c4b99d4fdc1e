package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Scan;
import io.gridfold.reading.StoredRows;
import java.util.Iterator;

/** Some of a tile's readings, none of which is in another part. Any thread may read it. */
public sealed interface Part extends RunSource permits Run, Tail {
  /** No row was first stored after this cut. */
  long lastCut();

  /**
   * The rows in a box whose cuts are after the scan's, in small batches, some of which may be
   * empty. It may leave out other rows that the scan does not want.
   */
  Iterator<StoredRows> scan(Box box, Scan scan);

  default Iterator<StoredRows> scan(Box box) {
    return scan(box, Scan.ALL);
  }

  /** Marks the arrivals that this part holds. Only the tile's writer calls it. */
  void markHeld(Arrivals arrivals);
}
