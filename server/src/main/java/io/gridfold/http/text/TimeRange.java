package io.gridfold.http.text;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.reading.Box;
import io.gridfold.reading.Hours;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A query's {@code from <= time < to}. With no upper bound, the end is {@link Box#FOREVER}. */
public record TimeRange(long fromMillis, long toMillis) {
  private static final int PIECES = 4;

  /** Reads {@code from}, {@code to} and {@code tz} for a command, as a query's are read. */
  public static TimeRange of(Map<String, String> parameters, long nowMillis) {
    return parse(new Parameters("", parameters), nowMillis);
  }

  public static TimeRange parse(Parameters parameters, long nowMillis) {
    String from = parameters.get("from");
    String to = parameters.get("to");
    if (to != null && to.equals(from) && QueryTimes.namesPeriod(to)) {
      throw HttpError.badRequest(
          "from and to are both "
              + quote(to)
              + ", so the range is always empty. The end is rounded down and"
              + " left out: yesterday is from=now-1d/d&to=now/d, and one day is from=2027-01-05&to=2027-01-06");
    }
    if (to == null && from != null && QueryTimes.isRelative(from)) {
      to = "now";
    }
    ZoneId zone = QueryTimes.zone(parameters);
    var range =
        new TimeRange(
            from == null ? 0 : QueryTimes.instant("from", from, nowMillis, zone),
            to == null ? Box.FOREVER : QueryTimes.instant("to", to, nowMillis, zone));
    if (range.fromMillis > range.toMillis) {
      throw HttpError.badRequest(
          "from ("
              + Instant.ofEpochMilli(range.fromMillis)
              + ") is after to ("
              + Instant.ofEpochMilli(range.toMillis)
              + ")");
    }
    return range;
  }

  /**
   * A range of many hours in a few pieces, which as many cores can read at once. They meet at whole
   * hours, as old files do, so no row is read twice. A short or unbounded range stays whole.
   */
  public List<TimeRange> pieces() {
    long firstHour = Hours.hourOf(fromMillis);
    long hours = Hours.hourOf(toMillis) - firstHour;
    if (fromMillis <= 0 || toMillis == Box.FOREVER || hours <= PIECES) {
      return List.of(this);
    }
    long[] edges = new long[PIECES + 1];
    Arrays.setAll(edges, at -> (firstHour + hours * at / PIECES) * Hours.HOUR_MILLIS);
    edges[0] = fromMillis;
    edges[PIECES] = toMillis;
    return IntStream.range(0, PIECES)
        .mapToObj(at -> new TimeRange(edges[at], edges[at + 1]))
        .toList();
  }

  /** The range as the time edges of {@link Buckets}. No reading lies before 1970. */
  public long[] edges() {
    return new long[] {Math.max(0, fromMillis), Math.max(0, toMillis)};
  }
}
