package io.gridfold.hot;

import io.gridfold.reading.Box;
import io.gridfold.reading.Totals;
import java.util.Arrays;

/** One place over some spans of time, and the work that it has taken. One thread uses it. */
final class HotQuestion {
  /** So that no one query pays for all that a saved box has yet to learn. */
  private static final int MOST_LEARNT_BINS = 64;

  final SearchScratch scratch = SearchScratch.get();
  final Place place;
  final Totals totals;
  long cells;
  long rows;

  private final long[] edgesMillis;
  private final long fromMillis;
  private final long untilMillis;
  private int learntBins;

  /** Only the part of the spans that lies in the box counts. Its times must not be negative. */
  HotQuestion(Box box, long[] edgesMillis, Totals totals) {
    this.edgesMillis = edgesMillis;
    this.totals = totals;
    place = Place.of(box);
    fromMillis = box.fromMillis();
    untilMillis = box.untilMillis();
  }

  /** Counts a bin that a saved box would learn, and says whether it may. */
  boolean mayLearn() {
    return learntBins++ < MOST_LEARNT_BINS;
  }

  /** Where a span begins, and the one before it ends. */
  long edge(int span) {
    return Math.clamp(edgesMillis[span], fromMillis, untilMillis);
  }

  /** The first span that ends after a time, or one past the last. */
  int firstSpan(long millis) {
    if (millis >= untilMillis) {
      return edgesMillis.length - 1;
    }
    long first = Math.max(millis, fromMillis);
    int found = Arrays.binarySearch(edgesMillis, first);
    return Math.max(0, found >= 0 ? found : -found - 2);
  }

  /** Whether there is such a span, and it begins before a time. */
  boolean begins(int span, long beforeMillis) {
    return span < edgesMillis.length - 1 && edge(span) < Math.min(beforeMillis, untilMillis);
  }
}
