package io.gridfold.store;

import io.gridfold.cell.Part;
import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.walk.RowFilter;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Pages through the rows of a version that lie in a box. One thread uses it at a time. */
final class PartsCursor implements TileVersion.Cursor {
  /** A page ends, even empty, once it has left out this many times the rows that it may have. */
  private static final int MOST_LEFT_OUT = 16;

  private final Segments segments;
  private final Iterator<Part> parts;
  private final Box box;
  private final RowFilter filter;
  private Iterator<Rows> batches = Collections.emptyIterator();
  private Rows batch = Rows.NONE;
  private int row;

  PartsCursor(Version version, Box box, RowFilter filter) {
    this.filter = filter;
    segments = version.segments();
    parts = version.parts().iterator();
    this.box = box;
  }

  @Override
  public @Nullable Rows next(int maxRows) {
    return segments.<@Nullable Rows>read(() -> read(maxRows));
  }

  private @Nullable Rows read(int maxRows) {
    var page = new RowsBuilder(0);
    long leftOut = 0;
    while (page.size() < Math.max(1, maxRows)) {
      if (row < batch.size()) {
        page.add(batch, row++);
      } else if (leftOut > (long) MOST_LEFT_OUT * maxRows) {
        return page.build();
      } else if (batches.hasNext()) {
        Turn.giveWay();
        Rows near = batches.next();
        batch = filter.select(near);
        leftOut += near.size() - batch.size();
        row = 0;
      } else if (parts.hasNext()) {
        batches = parts.next().scanNear(box, filter);
      } else {
        break;
      }
    }
    return page.size() == 0 ? null : page.build();
  }
}
