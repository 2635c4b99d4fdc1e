package io.gridfold.hot;

/**
 * The cells of a slab that a place meets: runs of whole ones, and those that its edge crosses, with
 * a mask of leaves for each way that they lie. One thread uses it at a time.
 */
final class MetCells {
  static final int MOST = 1 << (HotShape.MOST_DEPTH - Slab.CELL_BITS);

  final int[] runFrom = new int[MOST];
  final int[] runUntil = new int[MOST];
  int runs;

  final int[] cell = new int[MOST];
  final long[] inside = new long[MOST];
  final long[] crossesLon = new long[MOST];
  final long[] crossesLat = new long[MOST];
  int crossed;

  /** Takes what was read, so that the compiler keeps the reads. */
  int seen;

  private final int[] found = new int[2 * MOST];
  private final Bounds.Masks masks = new Bounds.Masks();

  void find(Slab slab, Place place) {
    runs = 0;
    crossed = 0;
    int count = slab.cellBounds.find(place, found, masks);
    for (int i = 0; i < count; i++) {
      if ((found[i] & Bounds.CROSSES_BOTH) != 0) {
        seen += slab.leafBounds.touch(found[i] >> 2, found[i] & Bounds.CROSSES_BOTH);
      }
    }
    for (int i = 0; i < count; i++) {
      if ((found[i] & Bounds.CROSSES_BOTH) == 0) {
        addWhole(found[i] >> 2);
      } else {
        addCrossed(slab, found[i] >> 2, found[i] & Bounds.CROSSES_BOTH, place);
      }
    }
  }

  void clear() {
    runs = 0;
    crossed = 0;
  }

  void addWhole(int whole) {
    if (runs == 0 || runUntil[runs - 1] != whole) {
      runFrom[runs++] = whole;
    }
    runUntil[runs - 1] = whole + 1;
  }

  private void addCrossed(Slab slab, int number, int axes, Place place) {
    slab.leafBounds.compare(number, place, axes, masks);
    cell[crossed] = number;
    crossesLon[crossed] = masks.met & masks.lon;
    crossesLat[crossed] = masks.met & masks.lat;
    inside[crossed] = masks.met & ~masks.lon & ~masks.lat;
    crossed += masks.met == 0 ? 0 : 1;
  }

  /** The leaves of a crossed cell that the edge crosses. */
  long edge(int i) {
    return crossesLon[i] | crossesLat[i];
  }

  int axes(int i, int leaf) {
    return (int) ((crossesLon[i] >>> leaf & 1) | (crossesLat[i] >>> leaf & 1) << 1);
  }
}
