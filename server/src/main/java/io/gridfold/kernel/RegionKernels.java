package io.gridfold.kernel;

/**
 * Loops that test positions in floats, seen from the middle of their cell. Each takes one strip of
 * 64 rows and its word of a mask. It drops the rows that are surely outside, and names as doubtful
 * those too close to call, whose bit in the mask is then anything.
 */
public interface RegionKernels {
  /** A chord's floats: its start, the way to its end, and the inverse of that way's square. */
  int CHORD_TERMS = 7;

  /**
   * Keeps the rows whose ray crosses an odd number of edges, counting one more if {@code odd}. A
   * ray crosses an edge if its latitude is between the edge's two {@code ends}, and a linear
   * function of its position is negative. Its three {@code terms} are the factors of longitude and
   * latitude and a constant. A row is doubtful if some function's size is below 1.
   */
  void keepInRing(
      int[] lons,
      int[] lats,
      int strip,
      int middleLon,
      int middleLat,
      int[] ends,
      float[] terms,
      int edges,
      boolean odd,
      long[] mask,
      long[] doubtful);

  /**
   * Keeps the rows whose squared distance to the nearest chord, on the unit sphere and as a float's
   * bits, is below {@code surelyIn}. Others up to {@code maybeIn} are doubtful.
   *
   * @param frame the radians in a unit of position, and the middle latitude's sine and cosine
   */
  void keepNearChords(
      int[] lons,
      int[] lats,
      int strip,
      int middleLon,
      int middleLat,
      float[] frame,
      float[] chords,
      int count,
      int surelyIn,
      int maybeIn,
      long[] mask,
      long[] doubtful);
}
