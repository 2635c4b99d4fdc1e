package io.gridfold.hot;

import io.gridfold.reading.Totals;
import io.gridfold.region.Extent;
import org.jspecify.annotations.Nullable;

/**
 * A place that is asked for again and again. Slabs keep its totals under its slot, and it keeps
 * those of the head until its next rows come. Any thread may use it.
 */
final class SavedBox {
  /** Its totals in one view of a head. */
  record InHead(long view, Totals totals) {}

  final int slot;

  /** No other box of its index has had this number. */
  final long serial;

  @Nullable InHead head;

  /** How much it has been asked for lately. */
  int uses = 1;

  private final long southWest;
  private final long northEast;

  SavedBox(Extent place, int slot, long serial) {
    this.slot = slot;
    this.serial = serial;
    southWest = Splits.place(place.west(), place.south());
    northEast = Splits.place(place.east(), place.north());
  }

  boolean is(Extent place) {
    return southWest == Splits.place(place.west(), place.south())
        && northEast == Splits.place(place.east(), place.north());
  }
}
