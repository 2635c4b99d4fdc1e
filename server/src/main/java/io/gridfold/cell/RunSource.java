package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import java.util.List;

/** Rows from which a run can be built. Any thread may read them. */
public interface RunSource {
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

  static long weight(List<? extends RunSource> sources) {
    return sources.stream().mapToLong(source -> source.weight()).sum();
  }

  /** A box around the rows. */
  Box bounds();

  /** About how many rows have each cut. Only a tail has them in the order of its rows. */
  Cuts cuts();

  /** How many of its rows lie in a box. A tail counts all. */
  int rowsIn(Box box);

  /** Adds its rows in a box to a draft. */
  void unpack(Box box, UnpackedRows draft);

  /** One that is in files, and may be divided among several runs. */
  interface Stored extends RunSource {
    /** Its place in time, whatever its stragglers. */
    long typicalMillis();

    /** The times of nearly all its rows. */
    Box usualTimes();

    /** Gives a sink its rows in a box. */
    void read(Box box, RowSink sink);

    @Override
    default void unpack(Box box, UnpackedRows draft) {
      read(box, draft);
    }

    /** Drops what {@link #read} has brought into the page cache, or most of it. */
    void evict();

    /** Offers a sample evenly many of its rows in a box, and perhaps some beside it. */
    void sample(Box box, PlaceSample.Builder sample);
  }
}
