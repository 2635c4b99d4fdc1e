package io.gridfold.http.text;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.reading.Box;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Map;

/** A query's {@code from <= time < to}. With no upper bound, the end is {@link Box#FOREVER}. */
public record TimeRange(long fromMillis, long toMillis) {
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

  /** The range as the time edges of {@link Buckets}. No reading lies before 1970. */
  public long[] edges() {
    return new long[] {Math.max(0, fromMillis), Math.max(0, toMillis)};
  }
}
