package io.gridfold.store;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Totals;
import org.jspecify.annotations.Nullable;

/**
 * A tile's readings after some cut. It never changes, any thread may read it, and it stays whole
 * for as long as anything refers to it. Reading a damaged file throws {@link
 * io.gridfold.env.DamagedFileException}.
 */
public interface TileVersion {
  /** Pages through readings. One thread uses it at a time. */
  interface Cursor {
    /** About this many more rows, or null after the last. */
    @Nullable Rows next(int maxRows);
  }

  /** Adds the readings that lie in both the clip and the buckets. */
  void aggregate(Box clip, Buckets buckets, Totals totals);

  Cursor scan(Box box);
}
