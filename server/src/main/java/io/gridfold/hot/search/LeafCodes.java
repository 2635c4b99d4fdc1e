package io.gridfold.hot.search;

import io.gridfold.reading.SensorNames;

/** Gives a walk the sensors of a slab's leaves. */
public interface LeafCodes extends SensorNames {
  /** Gives the codes of so many of a leaf's rows from a rank on. */
  void read(int leaf, int rank, int count, int[] into, int at);

  /** A walk keeps this for its ids, but needs no more codes. */
  void end();
}
