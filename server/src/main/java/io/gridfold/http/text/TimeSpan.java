package io.gridfold.http.text;

import io.gridfold.input.text.Times;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import org.jspecify.annotations.Nullable;

/**
 * A duration in a query.
 *
 * @param millis its length, with 24 hours to a day
 * @param zone if there is one, the span is whole days of this zone, which may have 23 or 25 hours
 */
public record TimeSpan(long millis, @Nullable ZoneId zone) {
  /** The instant that lies so many of these spans after another, or before it if negative. */
  public long shift(long fromMillis, long times) {
    if (zone == null || times == 0) {
      return fromMillis + times * millis;
    }
    ZonedDateTime from = Instant.ofEpochMilli(fromMillis).atZone(zone);
    // Where the clocks skip midnight, a day starts at 01:00, and the days around it do not.
    boolean startsDay = from.isEqual(from.toLocalDate().atStartOfDay(zone));
    LocalDateTime local = startsDay ? from.toLocalDate().atStartOfDay() : from.toLocalDateTime();
    LocalDateTime wanted = local.plusDays(times * millis / Times.DAY_MILLIS);
    ZonedDateTime to = wanted.atZone(zone);
    // A time that the clocks skip moves forward. A step back must not so end on the next day.
    boolean overshoots = times < 0 && to.toLocalDate().isAfter(wanted.toLocalDate());
    return (overshoots ? wanted.toInstant(to.getOffset()) : to.toInstant()).toEpochMilli();
  }
}
