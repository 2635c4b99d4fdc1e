package io.gridfold.store;

import io.gridfold.env.Turn;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Scan;
import io.gridfold.reading.StoredRows;
import io.gridfold.walk.RowFilter;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Pages through the rows of a version that lie in a box. One thread uses it at a time. */
final class PartsCursor implements TileVersion.Cursor {
  /** A page ends, even empty, once it has left out this many times the rows that it may have. */
  private static final int MOST_LEFT_OUT = 16;

  /** So it does after this many batches that had none, which may each have passed over many. */
  private static final int MOST_EMPTY_BATCHES = 1_024;

  private final Segments segments;
  private final Scan scan;

  private final Iterator<Supplier<Iterator<StoredRows>>> parts;

  private final RowFilter filter;

  private Iterator<StoredRows> batches = Collections.emptyIterator();
  private StoredRows batch = StoredRows.NONE;

  /** The batch's rows that the filter takes, and how many of them have been given out. */
  private int[] taken = {};

  private int given;

  PartsCursor(Segments segments, List<Supplier<Iterator<StoredRows>>> parts, Scan scan) {
    this.segments = segments;
    this.parts = parts.iterator();
    this.scan = scan;

    filter = RowFilter.of(scan.selection());
  }

  @Override
  public @Nullable StoredRows nextStored(int maxRows) {
    return segments.<@Nullable StoredRows>read(() -> read(maxRows));
  }

  private @Nullable StoredRows read(int maxRows) {
    var page = new RowsBuilder(0);
    var cuts = new Cuts.Builder();
    long leftOut = 0;
    int emptyBatches = 0;
    while (page.size() < Math.max(1, maxRows)) {
      if (given < taken.length && taken.length == batch.rows().size()) {
        int until = given + Math.min(taken.length - given, Math.max(1, maxRows) - page.size());
        cuts.add(batch.cuts(), given, until);
        page.add(batch.rows(), given, until);
        given = until;
      } else if (given < taken.length) {
        cuts.add(batch.cuts().ofRow(taken[given]), 1);
        page.add(batch.rows(), taken[given++]);
      } else if (leftOut > (long) MOST_LEFT_OUT * maxRows || emptyBatches > MOST_EMPTY_BATCHES) {
        return new StoredRows(page.build(), cuts.build());
      } else if (batches.hasNext()) {
        Turn.giveWay();
        batch = batches.next();
        taken = select(batch.rows());
        emptyBatches += taken.length == 0 ? 1 : 0;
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

  private int[] select(Rows rows) {
    int[] listed = filter.select(rows);

    int count = 0;
    for (int row : listed) {
      if (scan.takesTime(rows.timeMillis()[row])) {
        listed[count++] = row;
      }
    }
    return count == listed.length ? listed : Arrays.copyOf(listed, count);
  }
}
