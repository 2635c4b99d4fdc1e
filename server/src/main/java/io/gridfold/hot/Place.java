package io.gridfold.hot;

import io.gridfold.reading.Box;
import io.gridfold.region.Extent;

/** A rectangle that includes its edges, in units of 1e-7 degree. */
record Place(int west, int east, int south, int north) {
  /** The box must not be empty. */
  static Place of(Box box) {
    return new Place(box.lonFromE7(), box.lonUntilE7() - 1, box.latFromE7(), box.latUntilE7() - 1);
  }

  Box box() {
    return new Box(west, east + 1, south, north + 1, 0, Box.FOREVER);
  }

  Extent extent() {
    return new Extent(west, south, east, north);
  }

  boolean isEmpty() {
    return west > east || south > north;
  }

  boolean contains(int lonE7, int latE7) {
    return lonE7 >= west && lonE7 <= east && latE7 >= south && latE7 <= north;
  }

  /** The flags of {@link Bounds} for the axes along which another place sticks out of this one. */
  int crosses(Place other) {
    return (other.west < west || other.east > east ? Bounds.CROSSES_LON : 0)
        | (other.south < south || other.north > north ? Bounds.CROSSES_LAT : 0);
  }

  int hash() {
    long mixed = Splits.place(west, south) * 0x9E3779B97F4A7C15L + Splits.place(east, north);
    return (int) (((mixed ^ (mixed >>> 29)) * 0xD1342543DE82EF95L) >>> 32);
  }
}
