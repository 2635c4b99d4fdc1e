package io.gridfold.store;

import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.StoredRows;
import io.gridfold.walk.RowFilter;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Pages through the rows of a version that lie in a box. One thread uses it at a time. */
final class PartsCursor implements TileVersion.Cursor {
  /** A page ends, even empty, once it has left out this many times the rows that it may have. */
  private static final int MOST_LEFT_OUT = 16;

  private final Segments segments;
  private final Iterator<Supplier<Iterator<StoredRows>>> parts;

  private final RowFilter filter;

  private Iterator<StoredRows> batches = Collections.emptyIterator();
  private StoredRows batch = StoredRows.NONE;

  /** The batch's rows that the filter takes, and how many of them have been given out. */
  private int[] taken = {};

  private int given;

  PartsCursor(Version version, Box box, RowFilter filter, long sinceCut) {

    this.filter = filter;
    segments = version.segments();
    parts = version.scans(box, filter, sinceCut).iterator();
  }

  @Override
  public @Nullable StoredRows nextStored(int maxRows) {
    return segments.<@Nullable StoredRows>read(() -> read(maxRows));
  }

  private @Nullable StoredRows read(int maxRows) {
    var page = new RowsBuilder(0);
    var cuts = new Cuts.Builder();
    long leftOut = 0;
    while (page.size() < Math.max(1, maxRows)) {
      if (given < taken.length) {
        cuts.add(batch.cuts().ofRow(taken[given]), 1);
        page.add(batch.rows(), taken[given++]);
      } else if (leftOut > (long) MOST_LEFT_OUT * maxRows) {
        return new StoredRows(page.build(), cuts.build());
      } else if (batches.hasNext()) {
        Turn.giveWay();
        batch = batches.next();
        taken = filter.select(batch.rows());
        leftOut += batch.rows().size() - taken.length;
        given = 0;
      } else if (parts.hasNext()) {
        batches = parts.next().get();
      } else {
        break;
      }
    }
    return page.size() == 0 ? null : new StoredRows(page.build(), cuts.build());
  }
}
