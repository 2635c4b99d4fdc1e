package io.gridfold.hot;

/** What a tile's queries have asked for lately. Any thread may call it: races lose only a hint. */
final class Demand {
  private final int[] places;
  private volatile long fromMillis = Long.MAX_VALUE;

  Demand(HotShape shape) {
    places = new int[16 * shape.savedBoxes()];
  }

  /** Notes a place, and says whether it has been asked for lately. */
  boolean isRepeated(Place place) {
    int hash = place.hash();
    int slot = Math.floorMod(hash, places.length);
    if (places[slot] == hash) {
      return true;
    }
    places[slot] = hash;
    return false;
  }

  void want(long millis) {
    if (millis < fromMillis) {
      fromMillis = millis;
    }
  }

  /** The earliest time at which a query that reached into the index began. */
  long fromMillis() {
    return fromMillis;
  }
}
