package io.gridfold.http;

import io.gridfold.reading.Box;
import io.gridfold.reading.Totals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The windows of an aggregate, whose starts and ends both ascend. However they overlap, the store
 * is asked once, for the spans between their bounds, and the spans are then combined.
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
      // Local days after starts that are minutes apart would fall back where the clocks change.
      end = Math.clamp(sliding.end(range.fromMillis(), ranges.size()), end, range.toMillis());
      ranges.add(new TimeRange(start, end));
      start = sliding.step().shift(range.fromMillis(), ranges.size());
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
    int count = 0;
    for (int starts = 0, ends = 0; ends < ranges.size(); ) {
      boolean start =
          starts < ranges.size() && ranges.get(starts).fromMillis() <= ranges.get(ends).toMillis();
      long edge =
          Math.max(0, start ? ranges.get(starts++).fromMillis() : ranges.get(ends++).toMillis());
      if (count == 0 || edge > edges[count - 1]) {
        edges[count++] = edge;
      }
    }
    if (count == 1) {
      edges[1] = edges[0];
    }
    return Arrays.copyOf(edges, Math.max(2, count));
  }

  /**
   * Totals for each window, from those of the spans between the {@link #edges}.
   *
   * <p>A minimum cannot be subtracted, so each window is split at a pivot into a suffix and a
   * prefix of running totals. The pivot moves only when a window starts past it, so every span
   * enters one suffix and one prefix at most.
   */
  Totals combine(long[] edges, Totals spans) {
    var windows = new Totals(ranges.size());
    var suffixes = new Totals(spans.buckets());
    var prefixes = new Totals(spans.buckets());
    int first = 0;
    int pivot = 0;
    int end = 0;
    for (int window = 0; window < ranges.size(); window++) {
      TimeRange range = ranges.get(window);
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
    return windows;
  }
}
