package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;

/** A search's buckets, cut down to its clip, and their totals. One thread uses it. */
final class Question {
  final Box box;
  final Axis lons;
  final Axis lats;
  final Axis times;
  final Totals totals;

  /** Whether only time is divided. */
  final boolean onePlace;

  private final boolean oneBucket;

  Question(Box clip, Buckets buckets, Totals totals) {
    this.totals = totals;
    box = clip.intersect(buckets.bounds());
    lons = Axis.of(buckets.lonEdgesE7(), box.lonFromE7(), box.lonUntilE7());
    lats = Axis.of(buckets.latEdgesE7(), box.latFromE7(), box.latUntilE7());
    // No reading is before 0, and differences between later times do not overflow.
    long fromMillis = Math.max(0, box.fromMillis());
    times = new Axis(buckets.timeEdgesMillis(), fromMillis, Math.max(0, box.untilMillis()));
    onePlace = buckets.columns() == 1 && buckets.rows() == 1;
    oneBucket = buckets.count() == 1;
  }

  /** Adds one reading, if it is in the box. */
  void add(int lonE7, int latE7, long timeMillis, long valueE6) {
    if (box.contains(lonE7, latE7, timeMillis)) {
      totals.add(bucket(lonE7, latE7, timeMillis), valueE6);
    }
  }

  /** Adds the summaries of the cells that lie within one bucket, and returns those on an edge. */
  int summarize(Cells cells) {
    long masks = cells.overlappingAndInside(box);
    int crossed = Pairs.high(masks);
    for (int inside = Pairs.low(masks); inside != 0; inside &= inside - 1) {
      int cell = Integer.numberOfTrailingZeros(inside);
      int bucket = bucket(cells.lonMin(cell), cells.latMin(cell), cells.timeMin(cell));
      if (bucket == bucket(cells.lonMax(cell), cells.latMax(cell), cells.timeMax(cell))) {
        cells.addTo(cell, totals, bucket);
        crossed ^= 1 << cell;
      }
    }
    totals.addWork(Integer.bitCount(Pairs.high(masks) ^ crossed), 0, 0);
    return crossed;
  }

  /** Whether only edges in time cross a cell that overlaps the box. */
  boolean isInOnePlace(Cells cells, int cell) {
    return lons.interval(cells.lonMin(cell)) == lons.interval(cells.lonMax(cell))
        && lats.interval(cells.latMin(cell)) == lats.interval(cells.latMax(cell));
  }

  private int bucket(int lonE7, int latE7, long timeMillis) {
    if (oneBucket) {
      return 0;
    }
    int span = times.interval(timeMillis);
    return onePlace
        ? span
        : (span * lats.intervals() + lats.interval(latE7)) * lons.intervals()
            + lons.interval(lonE7);
  }
}
