package io.gridfold.hot;

import io.gridfold.region.Extent;

/**
 * The cells of a slab that a place meets: runs of whole ones, and those that its edge crosses. If
 * they are needed, the latter get a mask of leaves for each way that those lie. One thread uses it
 * at a time.
 */
final class MetCells {
  static final int MOST = 1 << (HotShape.MOST_DEPTH - Slab.CELL_BITS);

  final int[] runFrom = new int[MOST];
  final int[] runUntil = new int[MOST];
  int runs;

  final int[] cell = new int[MOST];

  /** The flags of {@link Bounds} for the sides on which each sticks out. */
  final int[] sides = new int[MOST];

  final long[] inside = new long[MOST];
  int crossed;
  boolean hasLeaves;

  /** Takes what was read, so that the compiler keeps the reads. */
  int seen;

  private final long[] crossesLon = new long[MOST];
  private final long[] crossesLat = new long[MOST];
  private final int[] found = new int[2 * MOST];
  private final Bounds.Masks masks = new Bounds.Masks();

  void find(Slab slab, Extent place) {
    clear();
    int count = slab.cellBounds.find(place, found, masks);
    for (int i = 0; i < count; i++) {
      if ((found[i] & Bounds.CROSSES_BOTH) == 0) {
        addWhole(found[i] >> 2);
      } else {
        cell[crossed] = found[i] >> 2;
        sides[crossed++] = slab.cellBounds.sidesBeyond(found[i] >> 2, place);
      }
    }
  }

  void clear() {
    runs = 0;
    crossed = 0;
    hasLeaves = false;
  }

  void addWhole(int whole) {
    if (runs == 0 || runUntil[runs - 1] != whole) {
      runFrom[runs++] = whole;
    }
    runUntil[runs - 1] = whole + 1;
  }

  /** Takes a leaf whole, and leaves out those of its cell that are not added too. */
  void addLeaf(int ofCell, int leafInCell) {
    if (crossed == 0 || cell[crossed - 1] != ofCell) {
      cell[crossed] = ofCell;
      inside[crossed] = 0;
      crossesLon[crossed] = 0;
      crossesLat[crossed] = 0;
      sides[crossed++] = 0;
    }
    inside[crossed - 1] |= 1L << leafInCell;
    hasLeaves = true;
  }

  /**
   * The leaves of a crossed cell that {@link #addLeaf} has left out. No edge crosses such cells.
   */
  long leftOut(int i) {
    return sides[i] == 0 ? ~inside[i] : 0;
  }

  void findLeaves(Slab slab, Extent place) {
    if (hasLeaves) {
      return;
    }
    for (int i = 0; i < crossed; i++) {
      seen += slab.leafBounds.touch(cell[i], Bounds.axes(sides[i]));
    }
    for (int i = 0; i < crossed; i++) {
      slab.leafBounds.compare(cell[i], place, Bounds.axes(sides[i]), masks);
      crossesLon[i] = masks.met & masks.lon;
      crossesLat[i] = masks.met & masks.lat;
      inside[i] = masks.met & ~masks.lon & ~masks.lat;
    }
    hasLeaves = true;
  }

  /** The leaves of a crossed cell that the edge crosses. */
  long edge(int i) {
    return crossesLon[i] | crossesLat[i];
  }

  int axes(int i, int leaf) {
    return (int) (((crossesLon[i] >>> leaf) & 1) | ((crossesLat[i] >>> leaf) & 1) << 1);
  }
}
