package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Selection;
import io.gridfold.region.Extent;
import io.gridfold.region.Points;

/** Applies a selection to rows that are not in cells. Any thread may call it. */
public final class RowSelector {
  /** Takes a row that one place of the selection holds. */
  interface Taker {
    void take(int place, int row);
  }

  private RowSelector() {}

  /** The rows of one batch of a scan that are in the box, and in a selection of one place. */
  public static Rows selected(Rows batch, Box box, Selection selection) {
    int[] found = Scratch.get().leafRows;
    for (int row = 0; row < batch.size(); row++) {
      found[row] = row;
    }
    var kept = new RowsBuilder(0);
    select(batch, found, batch.size(), box, selection, (_, row) -> kept.add(batch, row));
    return kept.build();
  }

  /** Tests as many rows as a leaf may have, from a list that it overwrites. */
  static void select(Rows rows, int[] found, int count, Box box, Selection selection, Taker taker) {
    Scratch scratch = Scratch.get();
    Points points = scratch.points;
    var bounds = new Summary();
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = found[i];
      int lon = rows.lonE7()[row];
      int lat = rows.latE7()[row];
      long value = rows.valueE6()[row];
      if (selection.takesAll(value, value) && box.contains(lon, lat, rows.timeMillis()[row])) {
        points.lonsE7[kept] = lon;
        points.latsE7[kept] = lat;
        found[kept++] = row;
        bounds.coverPlace(lon, lat);
      }
    }
    points.setRows(kept);
    var extent = new Extent(bounds.lonMin, bounds.latMin, bounds.lonMax, bounds.latMax);
    int strips = Planes.strips(kept);
    long[] mask = scratch.masks[4];
    for (int place = 0; place < selection.places() && kept > 0; place++) {
      Planes.first(kept, strips, mask);
      if (!selection.regions().isEmpty()) {
        selection.regions().get(place).keep(extent, points, mask);
      }
      for (int strip = 0; strip < strips; strip++) {
        for (long rest = mask[strip]; rest != 0; rest &= rest - 1) {
          taker.take(place, found[Long.SIZE * strip + Long.numberOfTrailingZeros(rest)]);
        }
      }
    }
  }
}
