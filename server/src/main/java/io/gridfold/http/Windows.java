package io.gridfold.http;

import io.gridfold.reading.Box;
import io.gridfold.reading.Totals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The windows of an aggregate, whose starts ascend. So do their ends, but for local days around a
 * change of the clocks. However they overlap, the store is asked once, for the spans between their
 * bounds, and the spans are then combined.
 */
record Windows(List<TimeRange> ranges) {
  static final int LIMIT = 10_000;

  static Windows parse(Parameters parameters, long nowMillis) {
    TimeRange range = TimeRange.parse(parameters, nowMillis);
    SlidingWindow sliding = SlidingWindow.parse(parameters);
    if (sliding == null) {
      return new Windows(List.of(range));
    }
    if (parameters.get("from") == null || range.toMillis() == Box.FOREVER) {
      throw HttpError.badRequest(
          "a series (window or step) needs both from and to, unless from is relative to now");
    }
    return series(range, sliding);
  }

  static Windows series(TimeRange range, SlidingWindow sliding) {
    var ranges = new ArrayList<TimeRange>();
    long start = range.fromMillis();
    long end = start;
    while (start < range.toMillis() && end < range.toMillis()) {
      if (ranges.size() == LIMIT) {
        throw tooMany(range, sliding);
      }
      long next = sliding.step().shift(range.fromMillis(), ranges.size() + 1);
      // A day that the zone skipped would otherwise repeat the hours of the day after it.
      boolean skipped = next == start && sliding.window().zone() == null;
      end = skipped ? start : sliding.end(range.fromMillis(), ranges.size());
      end = Math.clamp(end, start, range.toMillis());
      ranges.add(new TimeRange(start, end));
      start = next;
    }
    return new Windows(ranges);
  }

  private static HttpError tooMany(TimeRange range, SlidingWindow sliding) {
    long length = range.toMillis() - range.fromMillis();
    long step = sliding.stepMillis();
    long firstToReachTheEnd = Math.ceilDiv(length - sliding.window().millis(), step);
    long count = Math.min(Math.ceilDiv(length, step), firstToReachTheEnd + 1);
    return HttpError.badRequest(
        "a series may have "
            + LIMIT
            + " windows, but this has "
            + Math.max(count, LIMIT + 1)
            + "; take a longer step");
  }

  /** The distinct bounds in order, or two equal ones where there is no span. */
  long[] edges() {
    long[] edges = new long[2 * ranges.size() + 2];
    for (int at = 0; at < ranges.size(); at++) {
      edges[2 * at] = Math.max(0, ranges.get(at).fromMillis());
      edges[2 * at + 1] = Math.max(0, ranges.get(at).toMillis());
    }
    Arrays.sort(edges, 0, 2 * ranges.size());
    int count = 0;
    for (int at = 0; at < 2 * ranges.size(); at++) {
      if (count == 0 || edges[at] > edges[count - 1]) {
        edges[count++] = edges[at];
      }
    }
    if (count == 1) {
      edges[1] = edges[0];
    }
    return Arrays.copyOf(edges, Math.max(2, count));
  }

  /** Totals for each window, from those of the spans between the {@link #edges}. */
  Totals combine(long[] edges, Totals spans) {
    var windows = new Totals(ranges.size());
    var left = new BitSet();
    left.set(0, ranges.size());
    while (!left.isEmpty()) {
      combineAscending(edges, spans, left, windows);
    }
    return windows;
  }

  /**
   * Works out those of the windows that are left whose ends ascend, and strikes them off.
   *
   * <p>A minimum cannot be subtracted, so each window is split at a pivot into a suffix and a
   * prefix of running totals. The pivot moves only when a window starts past it, so every span
   * enters one suffix and one prefix at most.
   */
  private void combineAscending(long[] edges, Totals spans, BitSet left, Totals windows) {
    var suffixes = new Totals(spans.buckets());
    var prefixes = new Totals(spans.buckets());
    int first = 0;
    int pivot = 0;
    int end = 0;
    long latestMillis = Long.MIN_VALUE;
    for (int window = left.nextSetBit(0); window >= 0; window = left.nextSetBit(window + 1)) {
      TimeRange range = ranges.get(window);
      if (range.toMillis() < latestMillis) {
        continue;
      }
      latestMillis = range.toMillis();
      left.clear(window);
      while (edges[first] < range.fromMillis()) {
        first++;
      }
      for (; edges[end] < range.toMillis(); end++) {
        prefixes.add(end, spans, end);
        if (end > pivot) {
          prefixes.add(end, prefixes, end - 1);
        }
      }
      if (first >= pivot) {
        pivot = end;
        for (int span = end - 1; span >= first; span--) {
          suffixes.add(span, spans, span);
          if (span + 1 < end) {
            suffixes.add(span, suffixes, span + 1);
          }
        }
      }
      if (first < pivot) {
        windows.add(window, suffixes, first);
      }
      if (end > pivot) {
        windows.add(window, prefixes, end - 1);
      }
    }
  }
}
