package io.gridfold.http.query;

import io.gridfold.breakdown.PlaceTallies;
import io.gridfold.breakdown.WindowTallies;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Parameters;
import io.gridfold.http.text.QueryTimes;
import io.gridfold.http.text.SlidingWindow;
import io.gridfold.http.text.TimeRange;
import io.gridfold.http.text.TimeSpan;
import io.gridfold.input.text.Times;
import io.gridfold.reading.Box;
import io.gridfold.reading.Fold;
import io.gridfold.reading.Totals;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * The windows of an aggregate, whose starts ascend. So do their ends, but for local days around a
 * change of the clocks. However they overlap, the store is asked once, for the spans between their
 * bounds, and the spans are then combined.
 *
 * @param fold null unless the windows are its slots, within the one range
 */
record Windows(List<TimeRange> ranges, @Nullable Fold fold) {
  static final int LIMIT = 10_000;

  private static final long LEAST_SLOT_MILLIS = 300_000;
  private static final int MOST_FOLDED_DAYS = 400;

  Windows(List<TimeRange> ranges) {
    this(ranges, null);
  }

  static Windows parse(Parameters parameters, long nowMillis) {
    TimeRange range = TimeRange.parse(parameters, nowMillis);
    SlidingWindow sliding = SlidingWindow.parse(parameters);
    if (parameters.get("fold") != null) {
      return folded(parameters, range, sliding);
    }
    if (sliding == null) {
      return new Windows(List.of(range));
    }
    if (parameters.get("from") == null || range.toMillis() == Box.FOREVER) {
      throw HttpError.badRequest(
          "a series (window or step) needs both from and to, unless from is relative to now");
    }
    return series(range, sliding);
  }

  private static Windows folded(
      Parameters parameters, TimeRange range, @Nullable SlidingWindow sliding) {
    int days = parameters.oneOf("fold", "1w", "1d").equals("1w") ? 7 : 1;
    if (sliding == null
        || parameters.get("window") != null
        || sliding.stepMillis() < LEAST_SLOT_MILLIS
        || Times.DAY_MILLIS % sliding.stepMillis() != 0) {
      throw HttpError.badRequest(
          "a fold takes no window, and needs a step of 5m or more that divides a day");
    }
    if (parameters.get("from") == null || range.toMillis() == Box.FOREVER) {
      throw HttpError.badRequest("a fold needs both from and to, unless from is relative to now");
    }
    ZoneId zone = Objects.requireNonNullElse(QueryTimes.zone(parameters), ZoneOffset.UTC);
    long mostMillis = MOST_FOLDED_DAYS * Times.DAY_MILLIS;
    if (range.toMillis()
        > Math.max(
            range.fromMillis() + mostMillis,
            new TimeSpan(mostMillis, zone).shift(range.fromMillis(), 1))) {
      throw HttpError.badRequest("a fold may span " + MOST_FOLDED_DAYS + " days at most");
    }
    return new Windows(
        List.of(range),
        Fold.of(days, sliding.stepMillis(), zone, range.fromMillis(), range.toMillis()));
  }

  int count() {
    return fold == null ? ranges.size() : fold.slots();
  }

  /** Writes a window's bounds, or its slot. */
  void writeLabel(JsonGenerator out, int window) {
    if (fold == null) {
      Figures.write(out, ranges.get(window));
    } else {
      out.writeStringProperty("slot", fold.name(window));
    }
  }

  String csvLabel(int window) {
    if (fold != null) {
      return fold.name(window);
    }
    TimeRange range = ranges.get(window);
    return Times.format(range.fromMillis())
        + ","
        + (range.toMillis() == Box.FOREVER ? "" : Times.format(range.toMillis()));
  }

  /** The start and the end of each stretch of time that windows cover. */
  long[] stretches() {
    var bounds = new LongArrayList();
    for (TimeRange range : ranges) {
      long[] own = range.edges();
      int last = bounds.size() - 1;
      if (last > 0 && own[0] <= bounds.getLong(last)) {
        bounds.setLong(last, Math.max(own[1], bounds.getLong(last)));
      } else {
        bounds.addLong(own[0]);
        bounds.addLong(own[1]);
      }
    }
    return bounds.toLongArray();
  }

  /** How many buckets a place has in an answer, given the {@link #edges}. */
  int spans(long[] edges) {
    return fold == null ? edges.length - 1 : count();
  }

  /** A window's tallies, from those of a place whose spans lie between the {@link #edges}. */
  WindowTallies tallies(int window, long[] edges, PlaceTallies tiles, int firstBucket) {
    if (fold != null) {
      return new WindowTallies(tiles, firstBucket + window, firstBucket + window + 1);
    }
    long[] own = ranges.get(window).edges();
    return new WindowTallies(
        tiles,
        firstBucket + Arrays.binarySearch(edges, own[0]),
        firstBucket + Arrays.binarySearch(edges, own[1]));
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
