package io.gridfold.input.row;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Decimals;
import io.gridfold.input.text.InputLimits;
import io.gridfold.input.text.StoredReadings;
import io.gridfold.input.text.TimePattern;
import io.gridfold.input.text.TimeSlots;
import io.gridfold.input.text.Times;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a row's time as a write's parameters say. Immutable. */
public final class TimeReader {
  private static final Map<String, Integer> UNIT_SCALES =
      Map.of("s", 3, "ms", 0, "us", -3, "ns", -6);
  private static final Pattern COMPACT_DATE =
      Pattern.compile("(19|20)\\d\\d[01]\\d[0-3]\\d(\\d{4}|\\d{6})?");

  /** Fewer digits than this may have been rounded to more than a millisecond. */
  private static final int EXACT_DIGITS = 13;

  /** How a spreadsheet numbers the first days of 1970 and of 2100. */
  private static final int FIRST_DAY_NUMBER = 25_569;

  private static final int LAST_DAY_NUMBER = 73_051;

  private static final Pattern DAY_OR_MONTH_FIRST =
      Pattern.compile("\\d\\d?[./-]\\d\\d?[./-]\\d\\d");

  private static final Pattern MIDNIGHT = Pattern.compile("[T ]00:00(:00(\\.0+)?)?$");
  private static final Pattern FAR_YEAR = Pattern.compile("[-+]\\d{5,9}-\\d\\d-\\d\\dT");

  private static final Pattern TIME_OF_DAY = Pattern.compile("\\d\\d?:\\d\\d[^-/]*");
  private static final String ANOTHER_START =
      "it may count from the start of a minute, a day or a trip; name another column or key with time=NAME";

  private final @Nullable Integer unitScale;
  private final @Nullable ZoneId zone;
  private final @Nullable TimePattern pattern;
  private final boolean trustsExponents;

  /** What {@code date=} puts before each time. */
  private final String day;

  private final boolean allowsEarly;

  /** Any number in a wrong unit gives a time in 1970, and a typed one is spelt as text. */
  private final long earliestMillis;

  TimeReader(Map<String, String> parameters, boolean trustsExponents, boolean allowsEarly) {
    this.trustsExponents = trustsExponents;
    this.allowsEarly = allowsEarly;
    earliestMillis =
        parameters.containsKey("early_times") && !allowsEarly ? 365 * Times.DAY_MILLIS : 0;
    String unit = parameters.get("time_unit");
    String tz = parameters.get("tz");
    String pattern = parameters.get("time_format");
    day = parameters.get("date") instanceof String date ? day(date) + " " : "";
    if (unit != null && !day.isEmpty()) {
      throw new BadInputException("give time_unit or date, not both");
    }
    unitScale = unit == null ? null : UNIT_SCALES.get(unit);
    if (unit != null && unitScale == null) {
      throw new BadInputException("time_unit must be s, ms, us or ns, not " + quote(unit));
    }
    if (unit != null && pattern != null) {
      throw new BadInputException("give time_unit or time_format, not both");
    }
    zone = tz == null ? null : Times.zone(tz);
    this.pattern =
        pattern == null
            ? null
            : new TimePattern(
                (day.isEmpty() ? "" : "yyyy-MM-dd ") + withPlainSpaces(pattern), zone);
  }

  private static LocalDate day(String date) {
    try {
      return LocalDate.parse(date);
    } catch (DateTimeException _) {
      throw new BadInputException("date must be a day such as 2027-01-05, not " + quote(date));
    }
  }

  /** Formatters put no-break and thin spaces into times, and those look like any other. */
  public static String withPlainSpaces(String text) {
    return text.replace('\u00a0', ' ').replace('\u202f', ' ').replace('\u2009', ' ');
  }

  /** Spreadsheets and data frames keep a date as its midnight. */
  String join(List<String> parts) {
    String date = parts.getFirst();
    String clock = String.join(" ", parts.subList(1, parts.size()));
    // The second column may as well be the offset of a whole time.
    return (pattern == null && !clock.isEmpty() && Times.isDigit(clock.charAt(0))
            ? MIDNIGHT.matcher(date).replaceFirst("")
            : date)
        + ' '
        + clock;
  }

  boolean hasPattern() {
    return pattern != null;
  }

  /** Epoch milliseconds from 1970 to 24 hours after now, or {@link BadInputException}. */
  long read(char[] text, int from, int until, long nowMillis) {
    if (day.isEmpty()) {
      return readWhole(text, from, until, nowMillis);
    }
    char[] whole = (day + new String(text, from, until - from)).toCharArray();
    return readWhole(whole, 0, whole.length, nowMillis);
  }

  private long readWhole(char[] text, int from, int until, long nowMillis) {
    if (pattern == null && TimeSlots.mayBeInterval(text, from, until, zone)) {
      throw new BadInputException(TimeSlots.fault(new String(text, from, until - from)));
    }
    long millis =
        pattern == null
            ? Times.scan(text, from, until, zone)
            : pattern.read(withPlainSpaces(new String(text, from, until - from)));
    if (millis == Times.NOT_A_TIME) {
      millis = numeric(text, from, until, nowMillis);
    }
    if (millis < earliestMillis || millis - nowMillis > Times.DAY_MILLIS) {
      String shown = new String(text, from, until - from);
      throw new BadInputException("time " + quote(shown) + rangeFault(millis, shown));
    }
    return millis;
  }

  /** Whether a cell is a time since 2001. A unit makes an earlier one of any small number. */
  public boolean isTime(String cell) {
    char[] text = cell.strip().toCharArray();
    try {
      return read(text, 0, text.length, StoredReadings.CLOCK_MILLIS)
          >= Times.AMBIGUOUS_BELOW_MILLIS;
    } catch (BadInputException _) {
      return false;
    }
  }

  private String rangeFault(long millis, String text) {
    if (millis == Times.NO_ZONE) {
      return " has no zone; name one, as in tz=Europe/Berlin or tz=UTC";
    }
    if (millis < 0) {
      return " is before 1970";
    }
    if (millis < earliestMillis) {
      return " is in 1970, so its column may have been written in a wrong unit"
          + InputLimits.ALLOW_EARLY_TIMES;
    }
    return " is over 24 hours ahead of the clock, in the future"
        + (pattern == null
            ? "; if it is a number, check time_unit=s|ms|us|ns" + compactHint(text)
            : "; a year of two digits is read as 20yy");
  }

  private long numeric(char[] text, int from, int until, long nowMillis) {
    int scale = unitScale == null ? 0 : unitScale;
    long millis = Decimals.scanEither(text, from, until, '.', scale, true);
    if (millis == Decimals.NOT_A_NUMBER) {
      String shown = new String(text, from, until - from);
      String plain = withPlainSpaces(shown);
      if (!plain.equals(shown)) {
        return readWhole(plain.toCharArray(), 0, plain.length(), nowMillis);
      }
      if (TIME_OF_DAY.matcher(shown).matches()) {
        throw new BadInputException(
            "time "
                + quote(shown)
                + " has no date; name the date's column too, as in time=day,clock, or give the day of all rows, as in date=2027-01-05");
      }
      if (FAR_YEAR.matcher(shown).lookingAt()) {
        throw new BadInputException(
            "time "
                + quote(shown)
                + " is thousands of years away; its column may have been written in a wrong unit");
      }
      throw new BadInputException(
          "time "
              + quote(shown)
              + (DAY_OR_MONTH_FIRST.matcher(shown).lookingAt()
                  ? " may have the day or the month first; say which, as in"
                      + " time_format=dd/MM/yyyy HH:mm or time_format=MM/dd/yyyy HH:mm"
                  : " is not a valid RFC 3339 time such as 2027-01-05T08:00:00Z, nor a number;"
                      + " another spelling needs a pattern, as in time_format=yyyy/MM/dd HH:mm"));
    }
    if (unitScale == null && millis >= FIRST_DAY_NUMBER && millis < LAST_DAY_NUMBER) {
      throw new BadInputException(
          "time "
              + quote(text, from, until)
              + " may be a spreadsheet's day number; save that column as dates, such as 2027-01-05 08:00:00");
    }
    if (unitScale == null && millis >= 0 && millis < Times.AMBIGUOUS_BELOW_MILLIS) {
      throw new BadInputException(
          "time "
              + quote(text, from, until)
              + unitAdvice(millis, nowMillis)
              + compactHint(new String(text, from, until - from)));
    }
    // Unless it was before 2001, a time with too few digits ends in a zero.
    boolean round = millis % 10 == 0 || millis < Times.AMBIGUOUS_BELOW_MILLIS;
    if (round && !trustsExponents && lacksDigits(text, from, until)) {
      throw new BadInputException("time " + quote(text, from, until) + InputLimits.LOST_DIGITS);
    }
    if (millis >= 0 && millis < Times.EARLY_BELOW_MILLIS && !allowsEarly) {
      throw new BadInputException(
          "time "
              + quote(text, from, until)
              + " would be "
              + Times.format(millis)
              + ", so its unit may be wrong, or "
              + ANOTHER_START
              + compactHint(new String(text, from, until - from))
              + InputLimits.ALLOW_EARLY_TIMES);
    }
    return millis;
  }

  /** It names only a unit that would be taken. */
  private static String unitAdvice(long number, long nowMillis) {
    if (1000 * number < Times.EARLY_BELOW_MILLIS) {
      return " is too small for a time, as " + ANOTHER_START;
    }
    return " is ambiguous, as it is below 1e12"
        + (1000 * number - nowMillis > Times.DAY_MILLIS
            ? ", and as seconds is in the future"
            : "; give time_unit=s if it is " + Times.format(1000 * number))
        + (number < Times.EARLY_BELOW_MILLIS
            ? ""
            : "; give time_unit=ms if it is " + Times.format(number));
  }

  private static boolean lacksDigits(char[] text, int from, int until) {
    int digits = 0;
    for (int at = from; at < until; at++) {
      if (text[at] == 'e' || text[at] == 'E') {
        return digits < EXACT_DIGITS;
      }
      digits += Times.isDigit(text[at]) && (digits > 0 || text[at] != '0') ? 1 : 0;
    }
    return false;
  }

  /** Says what else a number of 8, 12 or 14 digits may be. */
  private static String compactHint(String number) {
    return COMPACT_DATE.matcher(number).matches()
        ? "; if it is a date, give time_format=" + "yyyyMMddHHmmss".substring(0, number.length())
        : "";
  }
}
