package io.gridfold.http.text;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Times;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the times and durations of a query, as milliseconds. */
public final class QueryTimes {

  /** Years 0 to 9999, which RFC 3339 can print. */
  private static final long FIRST_MILLIS = -62_167_219_200_000L;

  private static final long LAST_MILLIS = 253_402_300_799_999L;
  private static final Pattern DURATION = Pattern.compile("([0-9]{1,18})(ms|s|m|h|d|w)");

  private static final Pattern EPOCH_MILLIS = Pattern.compile("-?[0-9]{1,18}(\\.[0-9]{1,18})?");
  private static final Pattern DATE = Pattern.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}");
  private static final Pattern LOST_PLUS = Pattern.compile(" (?=[0-9]{2}(:?[0-9]{2})?$)");

  /** A digit other than 0 past the millisecond, in RFC 3339 or in epoch milliseconds. */
  private static final Pattern FINER =
      Pattern.compile(":[0-9]{2}[.,][0-9]{3}0*+[1-9]|^[0-9]++\\.0*+[1-9]");

  private QueryTimes() {}

  /** The zone whose days a query counts. Null if it names none: days then have 24 hours. */
  public static @Nullable ZoneId zone(Parameters parameters) {
    return parameters.get("tz") instanceof String tz ? Times.zone(tz) : null;
  }

  /** Reads RFC 3339, epoch milliseconds, or {@code now} less some durations, and a final /UNIT. */
  public static long instant(String name, String text, long nowMillis, @Nullable ZoneId zone) {
    int slash = text.length() - 2;
    boolean rounded = slash > 0 && text.charAt(slash) == '/';
    String time = rounded ? text.substring(0, slash) : text;
    long millis;
    if (time.equals("now")) {
      millis = nowMillis;
    } else if (time.startsWith("now-")) {
      millis = nowMillis;
      for (String term : time.substring("now-".length()).split("-", -1)) {
        TimeSpan back = amount("what follows now- in " + name, term, zone);
        millis = inRange(name, text, back.shift(millis, -1));
      }
    } else {
      millis = inRange(name, text, absolute(name, time, zone));
      // Stored times are whole milliseconds, so the next one parts them just as this bound does.
      if (!rounded && FINER.matcher(time).find()) {
        millis = Math.min(millis + 1, LAST_MILLIS);
      }
    }
    return rounded ? roundDown(name, millis, text.substring(slash + 1), zone) : millis;
  }

  private static long inRange(String name, String text, long millis) {
    if (millis < FIRST_MILLIS || millis > LAST_MILLIS) {
      throw HttpError.badRequest(name + " must lie in the years 0 to 9999, but got " + quote(text));
    }
    return millis;
  }

  private static long roundDown(String name, long millis, String unitName, @Nullable ZoneId zone) {
    Long unit = Times.UNIT_MILLIS.get(unitName);
    // Countries differ on the day that starts a week.
    if (unit == null || unit > Times.DAY_MILLIS) {
      throw HttpError.badRequest(
          name + " may be rounded with /s, /m, /h or /d, but not with " + quote("/" + unitName));
    }
    if (zone == null) {
      return millis - Math.floorMod(millis, unit);
    }
    ZonedDateTime local = Instant.ofEpochMilli(millis).atZone(zone);
    return unit == Times.DAY_MILLIS
        ? local.toLocalDate().atStartOfDay(zone).toInstant().toEpochMilli()
        : millis - Math.floorMod(millis + 1000L * local.getOffset().getTotalSeconds(), unit);
  }

  static boolean isRelative(String text) {
    return text.startsWith("now");
  }

  /**
   * Whether a time is a date or is rounded, so that its writer may mean all of that day or hour.
   */
  static boolean namesPeriod(String text) {
    return text.startsWith("/", text.length() - 2) || DATE.matcher(text).matches();
  }

  private static long absolute(String name, String text, @Nullable ZoneId zone) {
    if (EPOCH_MILLIS.matcher(text).matches()) {
      var number = new BigDecimal(text);
      long millis = number.setScale(0, RoundingMode.FLOOR).longValueExact();
      if (number.signum() != 0
          && (millis < Times.AMBIGUOUS_BELOW_MILLIS
              || millis >= 10 * Times.AMBIGUOUS_BELOW_MILLIS)) {
        throw HttpError.badRequest(
            name
                + " "
                + quote(text)
                + " is ambiguous: a number must be 0, or epoch milliseconds from 1e12 to below 1e13."
                + " Multiply seconds by 1000, or use RFC 3339, as in 2027-01-05T08:00:00Z");
      }
      return millis;
    }
    if (zone != null && DATE.matcher(text).matches()) {
      // No zone has skipped or repeated a noon but those that skipped the whole day.
      return roundDown(name, absolute(name, text + "T12:00", zone), "d", zone);
    }
    try {
      // In a URL, an offset's plus that nobody escaped arrives as a space.
      return Times.parse(
          text.indexOf(' ', 11) < 0 ? text : LOST_PLUS.matcher(text).replaceFirst("+"), zone);
    } catch (BadInputException e) {
      throw HttpError.badRequest(
          name + ": " + e.getMessage() + "; epoch milliseconds, now and now-10m work too");
    }
  }

  /** Reads a duration above zero, such as {@code 10m}. */
  public static long duration(String name, String text) {
    return span(name, text, null).millis();
  }

  /** As {@link #duration}, where days and weeks are those of a zone. */
  public static TimeSpan span(String name, String text, @Nullable ZoneId zone) {
    TimeSpan span = amount(name, text, zone);
    if (span.millis() == 0) {
      throw HttpError.badRequest(name + " must be longer than zero");
    }
    return span;
  }

  private static TimeSpan amount(String name, String text, @Nullable ZoneId zone) {
    Matcher parts = DURATION.matcher(text);
    if (!parts.matches()) {
      throw HttpError.badRequest(
          name
              + " must be a whole number with a unit (ms, s, m, h, d or w), such as 10m, but got "
              + quote(text));
    }
    long count = Long.parseLong(parts.group(1));
    long unit = Objects.requireNonNull(Times.UNIT_MILLIS.get(parts.group(2)));
    if (count > LAST_MILLIS / unit) {
      throw HttpError.badRequest(name + " is longer than 8,000 years: " + quote(text));
    }
    return new TimeSpan(count * unit, unit >= Times.DAY_MILLIS ? zone : null);
  }
}
