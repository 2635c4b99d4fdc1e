package io.gridfold.hot.slab;

import io.gridfold.reading.Totals;
import io.gridfold.region.Digest;
import io.gridfold.region.Extent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A place that is asked for again and again, under one quick filter or none. Slabs keep its totals
 * under its slot, and it keeps those of the head until its next rows come. Any thread may use it.
 */
public final class SavedBox {
  /** A place may take any of so many slots. */
  public static final int WAYS = 8;

  /** Its totals in one view of a head. */
  public record InHead(long view, Totals totals) {}

  final int slot;

  /** No other box of its index has had this number. */
  final long serial;

  public @Nullable InHead head;

  /** How much it has been asked for lately. */
  public int uses = 1;

  private final long southWest;
  private final long northEast;

  /** The key of its quick filter. */
  private final @Nullable Digest quick;

  public SavedBox(Extent place, @Nullable Digest quick, int slot, long serial) {
    this.quick = quick;
    this.slot = slot;
    this.serial = serial;
    southWest = Splits.place(place.west(), place.south());
    northEast = Splits.place(place.east(), place.north());
  }

  public boolean is(Extent place, @Nullable Digest itsFilter) {
    return southWest == Splits.place(place.west(), place.south())
        && northEast == Splits.place(place.east(), place.north())
        && Objects.equals(quick, itsFilter);
  }
}
