package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.walk.RowFilter;
import java.util.Iterator;

/** Some of a tile's readings, none of which is in another part. Any thread may read it. */
public sealed interface Part permits Run, Tail {
  int rows();

  /** No fewer than the distinct sensors. */
  int sensorCount();

  /** About how long the text of those sensors is. */
  long sensorBytes();

  /**
   * What merging it takes in memory, counted in usual rows. Sensors that are long and never repeat
   * weigh several times as much.
   */
  default long weight() {
    return Math.max(rows(), (10L * rows() + sensorBytes()) / 14);
  }

  /** The smallest box that holds the rows. */
  Box bounds();

  /** Takes readings without their sensors. */
  interface Visitor {
    void visit(int lonE7, int latE7, long timeMillis, long valueE6);
  }

  /** Hands on the rows in a box, in no order. */
  void forEach(Box box, Visitor visitor);

  /** The rows in a box, in small batches, some of which may be empty. */
  Iterator<Rows> scan(Box box);

  /** As {@link #scan}, but it may leave out rows that a filter does not take. */
  default Iterator<Rows> scanNear(Box box, RowFilter filter) {
    return scan(box);
  }

  /** Marks the arrivals that this part holds. Only the tile's writer calls it. */
  void markHeld(Arrivals arrivals);
}
