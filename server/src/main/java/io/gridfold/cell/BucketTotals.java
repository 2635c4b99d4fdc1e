package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import java.util.Objects;

/** A search's buckets, cut down to its clip, and their totals. One thread uses it. */
final class BucketTotals {
  final Box box;
  final Axis lons;
  final Axis lats;
  final Axis times;
  final Totals totals;
  final Selection selection;

  /** Whether only time is divided. */
  final boolean onePlace;

  private final boolean oneBucket;

  BucketTotals(Box clip, Buckets buckets, Totals totals) {
    this.totals = totals;
    box = clip.intersect(buckets.bounds());
    lons = Axis.of(buckets.lonEdgesE7(), box.lonFromE7(), box.lonUntilE7());
    lats = Axis.of(buckets.latEdgesE7(), box.latFromE7(), box.latUntilE7());
    // No reading is before 0, and differences between later times do not overflow.
    long fromMillis = Math.max(0, box.fromMillis());
    times = new Axis(buckets.timeEdgesMillis(), fromMillis, Math.max(0, box.untilMillis()));
    onePlace = buckets.columns() == 1 && buckets.rows() == 1;
    oneBucket = onePlace && buckets.spans() == 1;
    selection = Objects.requireNonNullElse(buckets.selection(), Selection.ALL);
  }

  /** Adds one reading to a place of the selection, if it is in the box. */
  void add(int place, int lonE7, int latE7, long timeMillis, long valueE6) {
    if (box.contains(lonE7, latE7, timeMillis)) {
      totals.add(inPlace(place, bucket(lonE7, latE7, timeMillis)), valueE6);
    }
  }

  /** Adds the summaries of the cells that lie within one bucket, and returns those on an edge. */
  int summarize(Cells cells) {
    long masks = cells.overlappingAndInside(box);
    int crossed = Pairs.high(masks);
    for (int inside = Pairs.low(masks); inside != 0; inside &= inside - 1) {
      int cell = Integer.numberOfTrailingZeros(inside);
      int bucket = bucketOf(cells, cell);
      if (bucket >= 0) {
        cells.addTo(cell, totals, bucket);
        crossed ^= 1 << cell;
      }
    }
    totals.addWork(Integer.bitCount(Pairs.high(masks) ^ crossed), 0, 0);
    return crossed;
  }

  /** The bucket that holds a cell within the box, or -1 if it spreads over several. */
  int bucketOf(Cells cells, int cell) {
    int bucket = bucket(cells.lonMin(cell), cells.latMin(cell), cells.timeMin(cell));
    return bucket == bucket(cells.lonMax(cell), cells.latMax(cell), cells.timeMax(cell))
        ? bucket
        : -1;
  }

  /** A bucket's number among the totals, for one place of the selection. */
  int inPlace(int place, int bucket) {
    return place * times.intervals() * lats.intervals() * lons.intervals() + bucket;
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
