package io.gridfold.hot;

import io.gridfold.hot.search.SearchScratch;
import io.gridfold.hot.stored.ScannedRows;
import io.gridfold.hot.stored.SlabScan;
import io.gridfold.hot.stored.SlabVersion;
import io.gridfold.hot.stored.StoredSlab;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Scan;
import io.gridfold.reading.StoredRows;
import io.gridfold.reading.Totals;
import io.gridfold.walk.Walk;
import java.util.Iterator;

/** One of a tile's slabs, for as long as it is one. Its index owns the plain fields. */
public final class TileSlab {
  /**
   * The slab in one version of its tile.
   *
   * @param finished whether it takes no more bins
   */
  public record At(TileSlab slab, SlabVersion rows, CutsByTime cuts, boolean finished) {
    /** Its rows in a box that a scan may want, in small batches. */
    Iterator<StoredRows> scan(Box box, Scan scan, int batchRows) {
      SlabScan columns = rows.columns(box.intersect(cuts.since(scan.sinceCut())), batchRows);
      return StoredRows.of(new ScannedRows(columns.of(scan.sensors())), cuts::label);
    }

    public boolean isAllInFiles() {
      return finished && slab.stored.isSaved();
    }

    /** How many of its rows lie in a box. */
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

    At savedOnly() {
      return new At(slab, rows.savedOnly(), cuts, finished);
    }

    At refreshed() {
      return new At(slab, rows.refreshed(), cuts, finished);
    }
  }

  public final StoredSlab stored;
  CutsByTime cuts = CutsByTime.NONE;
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
