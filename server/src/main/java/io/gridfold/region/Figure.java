package io.gridfold.region;

import java.util.Arrays;

/** A piece of a region, prepared for testing. It never changes, and any thread may use it. */
sealed interface Figure permits Ring, Corridor, Union, Holed {
  /** It holds nothing outside this. */
  Extent bounds();

  Overlap overlap(Extent cell);

  /** As {@link #keep}, for a cell that lies within the bounds. */
  void keepWithin(Extent cell, Points points, long[] mask);

  /** Drops the masked rows that it does not hold. They all lie in the cell. */
  default void keep(Extent cell, Points points, long[] mask) {
    Extent shared = cell.intersect(bounds());
    if (!cell.overlaps(bounds())) {
      Arrays.fill(mask, 0, points.strips(), 0);
    } else if (shared.equals(cell) || shared.keep(points, mask)) {
      // A test costs as much for a strip with one row as for a full one.
      if (points.gatherIfFew(mask) instanceof Points few) {
        long[] kept = few.all();
        keepWithin(shared, few, kept);
        points.scatter(kept, mask);
      } else {
        keepWithin(shared, points, mask);
      }
    }
  }
}
