package io.gridfold.input;

import static io.gridfold.input.BadInputException.quote;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a row's time as {@code time_unit}, {@code tz} and {@code time_format} say. Immutable. */
final class TimeReader {
  private static final Map<String, Integer> UNIT_SCALES =
      Map.of("s", 3, "ms", 0, "us", -3, "ns", -6);
  private static final long AMBIGUOUS_BELOW = 100_000_000_000L;
  private static final int MAX_PATTERN_CHARS = 100;
  private static final Pattern DAY_OR_MONTH_FIRST =
      Pattern.compile("\\d\\d?[./-]\\d\\d?[./-]\\d\\d");

  private final @Nullable Integer unitScale;
  private final @Nullable ZoneId zone;
  private final @Nullable DateTimeFormatter formatter;
  private final String pattern;

  TimeReader(@Nullable String unit, @Nullable String tz, @Nullable String pattern) {
    unitScale = unit == null ? null : UNIT_SCALES.get(unit);
    if (unit != null && unitScale == null) {
      throw new BadInputException("time_unit must be s, ms, us or ns, not " + quote(unit));
    }
    if (unit != null && pattern != null) {
      throw new BadInputException("give time_unit or time_format, not both");
    }
    zone = tz == null ? null : zone(tz);
    formatter = pattern == null ? null : formatter(pattern);
    this.pattern = pattern == null ? "" : pattern;
  }

  /** Epoch milliseconds from 1970 to 24 hours after now, or {@link BadInputException}. */
  long read(char[] text, int from, int until, long nowMillis) {
    long millis =
        formatter == null
            ? Times.scan(text, from, until, zone)
            : patterned(formatter, new String(text, from, until - from));
    if (millis == Times.NOT_A_TIME) {
      millis = numeric(text, from, until);
    }
    if (millis < 0 || millis - nowMillis > Times.DAY_MILLIS) {
      throw new BadInputException("time " + quote(text, from, until) + rangeFault(millis));
    }
    return millis;
  }

  private static String rangeFault(long millis) {
    if (millis == Times.NO_ZONE) {
      return " has no zone; name one, as in tz=Europe/Berlin or tz=UTC";
    }
    return millis < 0
        ? " is before 1970"
        : " is over 24 hours ahead of the clock, in the future; if it is a number, check"
            + " time_unit=s|ms|us|ns";
  }

  private long numeric(char[] text, int from, int until) {
    int scale = unitScale == null ? 0 : unitScale;
    long millis = Decimals.scan(text, from, until, '.', scale, true);
    if (millis == Decimals.NOT_A_NUMBER) {
      millis = Decimals.scan(text, from, until, ',', scale, true);
    }
    if (millis == Decimals.NOT_A_NUMBER) {
      String shown = new String(text, from, until - from);
      throw new BadInputException(
          "time "
              + quote(shown)
              + (DAY_OR_MONTH_FIRST.matcher(shown).lookingAt()
                  ? " may have the day or the month first; say which, as in"
                      + " time_format=dd/MM/yyyy HH:mm or time_format=MM/dd/yyyy HH:mm"
                  : " is not a valid RFC 3339 time such as 2027-01-05T08:00:00Z, nor a number;"
                      + " another spelling needs a pattern, as in time_format=yyyy/MM/dd HH:mm"));
    }
    if (unitScale == null && millis >= 0 && millis < AMBIGUOUS_BELOW) {
      throw new BadInputException(
          "time "
              + quote(text, from, until)
              + " is ambiguous, as it is below 1e11; give time_unit=s for seconds or time_unit=ms");
    }
    return millis;
  }

  private long patterned(DateTimeFormatter format, String text) {
    try {
      TemporalAccessor parsed = format.parse(text);
      LocalDate date = parsed.query(TemporalQueries.localDate());
      LocalTime time = parsed.query(TemporalQueries.localTime());
      if (date == null || (time == null && hasPartOfATime(parsed))) {
        throw new BadInputException(
            "time_format "
                + quote(pattern)
                + " does not fix a date and time; use yyyy, MM, dd, HH (or hh with a), mm and ss");
      }
      ZoneId stated = parsed.query(TemporalQueries.offset());
      stated = stated == null ? parsed.query(TemporalQueries.zoneId()) : stated;
      stated = stated == null ? zone : stated;
      if (stated == null) {
        return Times.NO_ZONE;
      }
      var local = date.atTime(time == null ? LocalTime.MIDNIGHT : time);
      long seconds = Math.clamp(Times.epochSecond(local, stated), -1, Decimals.LIMIT / 1000);
      return seconds * 1000 + local.get(ChronoField.MILLI_OF_SECOND);
    } catch (DateTimeException e) {
      throw new BadInputException(
          "time " + quote(text) + " is not a valid time in time_format " + quote(pattern));
    }
  }

  private static boolean hasPartOfATime(TemporalAccessor parsed) {
    return Arrays.stream(ChronoField.values())
        .anyMatch(field -> field.isTimeBased() && parsed.isSupported(field));
  }

  private static ZoneId zone(String tz) {
    try {
      return ZoneId.of(tz);
    } catch (DateTimeException e) {
      throw new BadInputException(
          "tz " + quote(tz) + " is not a time zone such as Europe/Berlin, UTC or -05:00");
    }
  }

  private static DateTimeFormatter formatter(String pattern) {
    if (pattern.length() > MAX_PATTERN_CHARS) {
      throw new BadInputException("time_format may have " + MAX_PATTERN_CHARS + " characters");
    }
    try {
      // Strict, or February 30 would become February 28. Strict years need an era.
      return new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern(pattern)
          .parseDefaulting(ChronoField.ERA, 1)
          .toFormatter(Locale.US)
          .withResolverStyle(ResolverStyle.STRICT);
    } catch (IllegalArgumentException e) {
      throw new BadInputException(
          "time_format "
              + quote(pattern)
              + " is not a java.time pattern such as dd/MM/yyyy HH:mm: "
              + quote(String.valueOf(e.getMessage())));
    }
  }
}
