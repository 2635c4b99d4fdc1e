package io.gridfold.input;

import static io.gridfold.input.BadInputException.quote;

import io.gridfold.input.TimeDoubts.Sign;
import java.time.ZoneId;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a row's time as {@code time_unit}, {@code tz} and {@code time_format} say. Immutable. */
final class TimeReader {
  private static final Map<String, Integer> UNIT_SCALES =
      Map.of("s", 3, "ms", 0, "us", -3, "ns", -6);
  private static final Pattern COMPACT_DATE =
      Pattern.compile("(19|20)\\d\\d[01]\\d[0-3]\\d(\\d{4}|\\d{6})?");

  /** A spreadsheet's six digits, which are hours off. {@link TimeDigits} judges other spellings. */
  private static final Pattern ROUNDED = Pattern.compile("\\d[.,]\\d{1,5}E\\+\\d\\d");

  private static final Pattern DAY_OR_MONTH_FIRST =
      Pattern.compile("\\d\\d?[./-]\\d\\d?[./-]\\d\\d");

  private final @Nullable Integer unitScale;
  private final @Nullable ZoneId zone;
  private final @Nullable TimePattern pattern;

  TimeReader(@Nullable String unit, @Nullable String tz, @Nullable String pattern) {
    unitScale = unit == null ? null : UNIT_SCALES.get(unit);
    if (unit != null && unitScale == null) {
      throw new BadInputException("time_unit must be s, ms, us or ns, not " + quote(unit));
    }
    if (unit != null && pattern != null) {
      throw new BadInputException("give time_unit or time_format, not both");
    }
    zone = tz == null ? null : Times.zone(tz);
    this.pattern = pattern == null ? null : new TimePattern(pattern, zone);
  }

  boolean hasPattern() {
    return pattern != null;
  }

  /** Epoch milliseconds from 1970 to 24 hours after now, or {@link BadInputException}. */
  long read(char[] text, int from, int until, long nowMillis) {
    long millis = readInDoubt(text, from, until, nowMillis);
    Sign slot = slot(text, from, until);
    if (slot.hasMinus() && slot != Sign.OFFSET) {
      throw new BadInputException(TimeSlots.fault(new String(text, from, until - from)));
    }
    return millis;
  }

  /** As {@link #read}, but what may be an interval has an offset, and {@link #sign} says so. */
  long readInDoubt(char[] text, int from, int until, long nowMillis) {
    long millis =
        pattern == null
            ? Times.scan(text, from, until, zone)
            : pattern.read(new String(text, from, until - from));
    if (millis == Times.NOT_A_TIME) {
      millis = numeric(text, from, until);
    }
    if ((millis < 0 || millis - nowMillis > Times.DAY_MILLIS)
        && slot(text, from, until) != Sign.INTERVAL) {
      String shown = new String(text, from, until - from);
      throw new BadInputException("time " + quote(shown) + rangeFault(millis, shown));
    }
    return millis;
  }

  /** What the spelling of a time that has been read says. */
  Sign sign(char[] text, int from, int until, long millis) {
    boolean numeric = pattern == null && (until - from < 16 || text[from + 13] != ':');
    return numeric ? TimeDigits.of(text, from, until, millis) : slot(text, from, until);
  }

  private Sign slot(char[] text, int from, int until) {
    return pattern == null ? TimeSlots.of(text, from, until, zone) : Sign.NONE;
  }

  private String rangeFault(long millis, String text) {
    if (millis == Times.NO_ZONE) {
      return " has no zone; name one, as in tz=Europe/Berlin or tz=UTC";
    }
    if (millis < 0) {
      return " is before 1970";
    }
    return " is over 24 hours ahead of the clock, in the future"
        + (pattern == null
            ? "; if it is a number, check time_unit=s|ms|us|ns" + compactHint(text)
            : "; a year of two digits is read as 20yy");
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
    if (unitScale == null && millis >= 0 && millis < Times.AMBIGUOUS_BELOW_MILLIS) {
      throw new BadInputException(
          "time "
              + quote(text, from, until)
              + " is ambiguous, as it is below 1e12; give time_unit=s for seconds or time_unit=ms"
              + compactHint(new String(text, from, until - from)));
    }
    if (until - from > 4
        && text[until - 4] == 'E'
        && ROUNDED.matcher(new String(text, from, until - from)).matches()) {
      throw new BadInputException(TimeDigits.lost(new String(text, from, until - from)));
    }
    return millis;
  }

  /** Says what else a number of 8, 12 or 14 digits may be. */
  private static String compactHint(String number) {
    return COMPACT_DATE.matcher(number).matches()
        ? "; if it is a date, give time_format=" + "yyyyMMddHHmmss".substring(0, number.length())
        : "";
  }
}
