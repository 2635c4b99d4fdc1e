package io.gridfold.hot;

import io.gridfold.reading.Box;
import java.util.Arrays;

/**
 * The rows that came too late for both layers: a head that never closes, and is divided anew when
 * it has doubled. One thread uses it at a time.
 */
final class Strays {
  private final HotShape shape;
  private Head head;
  private int dividedRows;

  Strays(HotShape shape) {
    this.shape = shape;
    head = new Head(shape, Splits.NONE);
  }

  Head head() {
    return head;
  }

  void take(Points rows, BuildScratch scratch) {
    head.splits.route(rows);
    head.add(rows);
    if (head.rows() > 2 * dividedRows + (1 << shape.pageBits())) {
      dropBefore(0, scratch);
    }
  }

  void dropBefore(long millis, BuildScratch scratch) {
    Points rows = head.read(scratch.first);
    rows.choose(rows, millis, Box.FOREVER);
    long[] places = new long[rows.size];
    Arrays.setAll(places, row -> Splits.place(rows.lons[row], rows.lats[row]));
    head =
        new Head(
            shape,
            new Splits(places, Math.min(10, HotShape.bits(rows.size >> shape.headPageBits()))));
    head.splits.route(rows);
    head.add(rows);
    dividedRows = rows.size;
  }
}
