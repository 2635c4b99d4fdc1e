package io.gridfold.hot;

import io.gridfold.cell.Axis;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.region.Extent;
import java.util.Objects;

/**
 * Buckets cut down to a box, and their totals. A span has a square for each. One thread uses it.
 */
final class HotQuestion {
  final Extent place;
  final Axis lons;
  final Axis lats;
  final Axis times;
  final Totals totals;

  /** The least value that counts, and the greatest. */
  final long minE6;

  final long maxE6;

  /** The box must lie within the buckets, and not be empty. */
  HotQuestion(Box box, Buckets buckets, Totals totals) {
    this.totals = totals;
    Selection values = Objects.requireNonNullElse(buckets.selection(), Selection.ALL);
    minE6 = values.minE6();
    maxE6 = values.maxE6();
    place = box.extent();
    lons = Axis.of(buckets.lonEdgesE7(), box.lonFromE7(), box.lonUntilE7());
    lats = Axis.of(buckets.latEdgesE7(), box.latFromE7(), box.latUntilE7());
    times = new Axis(buckets.timeEdgesMillis(), box.fromMillis(), box.untilMillis());
  }

  /** One place over all of time, with totals of its own. */
  HotQuestion(Extent place) {
    this(Box.of(place), Buckets.of(Box.of(place)), new Totals(1));
  }

  /** The first span that ends after a time, or one past the last. */
  int firstSpan(long millis) {
    return times.interval(Math.max(millis, times.edge(0)));
  }

  /** Whether there is such a span, and it begins before a time. */
  boolean begins(int span, long beforeMillis) {
    return span < times.intervals()
        && times.edge(span) < Math.min(beforeMillis, times.edge(times.intervals()));
  }

  /** A span's number among those of all the regions. */
  int inPlace(int region, int span) {
    return region * times.intervals() + span;
  }

  /** Whether every value from one to another counts. */
  boolean takes(long leastE6, long greatestE6) {
    return leastE6 >= minE6 && greatestE6 <= maxE6;
  }

  /** Whether it is a box with all its values, which is what a box's search answers. */
  boolean isPlain() {
    return squares() == 1 && takes(Long.MIN_VALUE, Long.MAX_VALUE);
  }

  int squares() {
    return lons.intervals() * lats.intervals();
  }

  /** The square of a point, or -1. */
  int squareOf(int lonE7, int latE7) {
    return place.contains(lonE7, latE7)
        ? lats.guess(latE7) * lons.intervals() + lons.guess(lonE7)
        : -1;
  }

  /** The square that holds all of some bounds, or -1. */
  int squareAround(Extent bounds) {
    int square = squareOf(bounds.west(), bounds.south());
    return square == squareOf(bounds.east(), bounds.north()) ? square : -1;
  }

  /** Adds one reading, if it is in the box and its value counts. */
  void add(int lonE7, int latE7, long timeMillis, long valueE6) {
    add(0, lonE7, latE7, timeMillis, valueE6);
  }

  /** The same for one region of a selection. */
  void add(int region, int lonE7, int latE7, long timeMillis, long valueE6) {
    int square = squareOf(lonE7, latE7);
    int span = times.interval(timeMillis);
    if (square >= 0 && span >= 0 && span < times.intervals() && takes(valueE6, valueE6)) {
      totals.add(inPlace(region, span) * squares() + square, valueE6);
    }
  }
}
