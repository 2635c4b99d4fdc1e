package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.StoredRows;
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

  /** No row was first stored after this cut. */
  long lastCut();

  /** How many rows have each cut. Only a tail has them in the order of its rows. */
  Cuts cuts();

  /** No row's tags are wider. */
  int tagBits();

  /** Takes readings without their sensors. */
  interface Visitor {
    void visit(int lonE7, int latE7, long timeMillis, long valueE6);
  }

  /** Hands on the rows in a box, in no order. */
  void forEach(Box box, Visitor visitor);

  /**
   * The rows in a box whose cuts are after one, in small batches, some of which may be empty. It
   * may leave out rows that the filter does not take.
   */
  Iterator<StoredRows> scan(Box box, RowFilter filter, long sinceCut);

  default Iterator<StoredRows> scan(Box box) {
    return scan(box, RowFilter.NONE, Cuts.EVER);
  }

  /** Marks the arrivals that this part holds. Only the tile's writer calls it. */
  void markHeld(Arrivals arrivals);
}
