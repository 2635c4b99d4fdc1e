package io.gridfold.hot;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.StoredRows;
import io.gridfold.reading.Totals;
import io.gridfold.walk.Walk;
import java.util.Iterator;

/** One of a tile's slabs, for as long as it is one. Its index owns the plain fields. */
public final class TileSlab {
  /**
   * The slab in one version of its tile.
   *
   * @param lastCut none of its rows was first stored after this cut
   * @param finished whether it takes no more bins
   */
  public record At(TileSlab slab, SlabVersion rows, long lastCut, boolean finished) {
    /** Its rows in a box, in small batches. */
    public Iterator<StoredRows> scan(Box box) {
      return StoredRows.of(rows.scan(box), lastCut);
    }

    /** How many they are. */
    public long rowsIn(Box box) {
      var inside = new Totals(1);
      try {
        if (box.overlaps(rows.bounds())) {
          rows.offer(Walk.of(box, Buckets.of(box), inside), null, SearchScratch.begin());
        }
      } finally {
        SearchScratch.end();
      }
      return inside.count(0);
    }

    /** Where it would begin if it were trimmed to a time. */
    public long trimmedFromMillis(long millis) {
      return rows.millis(Math.min(rows.binAt(millis), rows.endBin - 1));
    }

    At refreshed() {
      return new At(slab, rows.refreshed(), lastCut, finished);
    }
  }

  public final StoredSlab stored;
  long lastCut;
  boolean finished;
  private volatile boolean gone;

  TileSlab(StoredSlab stored) {
    this.stored = stored;
  }

  /** Says that its rows are in runs now, or have expired. Any thread may call it. */
  public void leave() {
    gone = true;
  }

  boolean isGone() {
    return gone;
  }
}
