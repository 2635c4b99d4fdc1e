package io.gridfold.store;

import io.gridfold.reading.Box;
import io.gridfold.reading.Scan;

/** A tile's readings at one cut, for reading them whole. Any thread may. */
public interface Scannable {
  /** The readings in a box that a scan wants, in an order that differs between replicas. */
  TileVersion.Cursor scan(Box box, Scan scan);

  /** How many lie in a box. It may leave out those that were stored by a cut. */
  long count(Box box, long sinceCut);
}
