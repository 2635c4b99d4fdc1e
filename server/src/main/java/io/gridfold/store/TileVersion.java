package io.gridfold.store;

import io.gridfold.breakdown.SearchRoom;
import io.gridfold.env.HeapArrays;
import io.gridfold.env.Hold;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.PieceCells;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Scan;
import io.gridfold.reading.Selection;
import io.gridfold.reading.StoredRows;
import io.gridfold.reading.Totals;
import org.jspecify.annotations.Nullable;

/**
 * A tile's readings after some cut. It never changes, and any thread may read it. Once the store
 * has replaced its files or closed, it stays whole for five seconds, and for as long as it is held.
 * After that, reading it may throw {@link OutdatedException}. Reading a damaged file throws {@link
 * io.gridfold.env.DamagedFileException}.
 */
public interface TileVersion extends Scannable {
  /** Pages through readings. One thread uses it at a time. */
  interface Cursor {
    /** About this many more rows, or null after the last. There may be none. */
    @Nullable StoredRows nextStored(int maxRows);

    /** The same, without their cuts. */
    default @Nullable Rows next(int maxRows) {
      return nextStored(maxRows) instanceof StoredRows page ? page.rows() : null;
    }
  }

  /** Keeps it whole. Throws {@link OutdatedException} if it is too late. */
  Hold hold();

  /** Its tails, head and tables of sensors, which it may share with other versions of the store. */
  HeapArrays heapArrays();

  /** Adds the readings that lie in both the clip and the buckets, and that the buckets select. */
  void aggregate(Box clip, Buckets buckets, Totals totals);

  /** The same readings, packed as a share's result: {@link PieceCells} for a piece, else totals. */
  long[] packed(Box clip, Buckets buckets, SearchRoom forTallies);

  default long[] packed(Box clip, Buckets buckets) {
    return packed(clip, buckets, SearchRoom.UNBOUNDED);
  }

  /** Whether the hot index has dropped some of a box's times, so that files must answer. */
  default boolean isPastItsIndex(Box box) {
    return false;
  }

  default Cursor scan(Box box, Selection selection) {
    return scan(box, Scan.of(selection));
  }

  default Cursor scan(Box box) {
    return scan(box, Selection.ALL);
  }
}
