package io.gridfold.hot;

import org.jspecify.annotations.Nullable;

/**
 * The places for which one slab remembers totals: those that are asked for again and again, within
 * a bound. Any thread may call it, and a race loses a box or a count of uses, and nothing else.
 */
final class SavedBoxes {
  private static final int WAYS = 4;

  private final int bins;
  private final ValueCode code;
  private final int[] hashes;
  private final @Nullable SavedBox[] boxes;
  private int adopted;

  SavedBoxes(int mostBoxes, int bins, ValueCode code) {
    this.bins = bins;
    this.code = code;
    hashes = new int[Math.max(WAYS, mostBoxes)];
    boxes = new SavedBox[hashes.length];
  }

  long bytes() {
    return 8L * boxes.length + (long) SavedBox.bytes(bins, code) * Math.min(adopted, boxes.length);
  }

  /**
   * A place's totals. A {@code repeated} place that has none wears down the least used of its set,
   * and takes its room once that has been asked for no more often.
   */
  @Nullable SavedBox find(Place place, boolean repeated) {
    int hash = place.hash();
    int set = (hash >>> 8) % (boxes.length / WAYS) * WAYS;
    for (int at = set; at < set + WAYS; at++) {
      if (hashes[at] == hash && boxes[at] instanceof SavedBox box && box.place.equals(place)) {
        if (box.uses < WAYS) {
          box.uses++;
        }
        return box;
      }
    }
    if (!repeated) {
      return null;
    }
    int weakest = set;
    for (int at = set + 1; at < set + WAYS; at++) {
      weakest = uses(at) < uses(weakest) ? at : weakest;
    }
    if (boxes[weakest] instanceof SavedBox box && box.uses > 0) {
      for (int at = set; at < set + WAYS; at++) {
        if (boxes[at] instanceof SavedBox other) {
          other.uses--;
        }
      }
      return null;
    }
    var box = new SavedBox(place, bins, code);
    boxes[weakest] = box;
    hashes[weakest] = hash;
    adopted++;
    return box;
  }

  private int uses(int at) {
    return boxes[at] instanceof SavedBox box ? box.uses : Integer.MIN_VALUE;
  }
}
