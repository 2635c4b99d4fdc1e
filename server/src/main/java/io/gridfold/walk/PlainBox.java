package io.gridfold.walk;

import io.gridfold.reading.Totals;
import io.gridfold.region.Extent;

/**
 * The commonest question: the totals of every row in a box, for each span of time. Structures have
 * fast paths for it. Only {@link Walk#plainBox} makes one, so none of them is ever given a question
 * with a filter. One thread uses it.
 */
public final class PlainBox {
  public final Extent place;
  public final Axis times;
  public final Totals totals;

  PlainBox(Extent place, Axis times, Totals totals) {
    this.place = place;
    this.times = times;
    this.totals = totals;
  }

  /** Adds one reading, if it is in the box. */
  public void add(int lonE7, int latE7, long timeMillis, long valueE6) {
    int span = times.interval(timeMillis);
    if (span >= 0 && span < times.intervals() && place.contains(lonE7, latE7)) {
      totals.add(span, valueE6);
    }
  }
}
