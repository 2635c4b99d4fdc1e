package io.gridfold.hot;

import java.util.Arrays;

/**
 * What a layer's latest rows say of the next ones: how late they will be, and where. It follows the
 * feed's own times, and no clock. One thread uses it at a time.
 */
final class RecentRows {
  private static final int MOST_TIMES = 1_024;
  private static final int PLACES_PER_LEAF = 16;

  private final int lateOneIn;
  private final int stride;
  private final long[] times;
  private final long[] places;
  private long offered;
  private long placed;
  private long settledMillis;

  /** About one row in so many is left to come after its bin has closed. */
  RecentRows(HotShape shape, int lateOneIn) {
    this.lateOneIn = lateOneIn;
    times = new long[Math.clamp(shape.binRows() / 2, 1, MOST_TIMES)];
    stride = Math.max(1, shape.binRows() / 2 / times.length);
    places = new long[PLACES_PER_LEAF << shape.depth(shape.binRows())];
  }

  long bytes() {
    return (long) Long.BYTES * (times.length + places.length);
  }

  /** Few of the next rows should be earlier than this. */
  long settledMillis() {
    return settledMillis;
  }

  /** Takes rows that are late too, since they show the disorder. */
  void noteTimes(Points rows) {
    for (int row = Math.floorMod(-offered, stride); row < rows.size; row += stride) {
      times[(int) ((offered + row) / stride % times.length)] = rows.times[row];
    }
    offered += rows.size;
    if (rows.size > 0) {
      long[] sorted = times.clone();
      Arrays.sort(sorted);
      settledMillis = sorted[sorted.length / lateOneIn];
    }
  }

  void notePlaces(Points rows) {
    for (int row = 0; row < rows.size; row++) {
      places[(int) placed++ & (places.length - 1)] = Splits.place(rows.lons[row], rows.lats[row]);
    }
  }

  /** Splits that would divide the latest rows evenly. */
  Splits draw(int depth) {
    long[] sample = new long[(int) Math.min(placed, PLACES_PER_LEAF << depth)];
    Arrays.setAll(sample, i -> places[(int) (placed - 1 - i) & (places.length - 1)]);
    return new Splits(sample, depth);
  }
}
