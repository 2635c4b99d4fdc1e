package io.gridfold.input.text;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * RFC 3339 text to and from epoch milliseconds, rounded down. It also reads the near forms that
 * cannot be mistaken: a space for the T, no seconds, and zones such as +01, +0100 and UTC. It is
 * written out because {@code java.time}'s parser costs several times the rest of a row.
 */
public final class Times {
  /** The units of a duration such as {@code 10m}. */
  public static final Map<String, Long> UNIT_MILLIS =
      Map.of(
          "ms",
          1L,
          "s",
          1_000L,
          "m",
          60_000L,
          "h",
          3_600_000L,
          "d",
          Times.DAY_MILLIS,
          "w",
          7 * Times.DAY_MILLIS);

  /** A smaller number may be seconds, or a date such as 202403010800. This one is in 2001. */
  public static final long AMBIGUOUS_BELOW_MILLIS = 1_000_000_000_000L;

  /**
   * The start of 1980. A number that gives an earlier time is far likelier to be in another unit,
   * or to count from the start of a minute, a day or a trip.
   */
  public static final long EARLY_BELOW_MILLIS = 315_532_800_000L;

  public static final long DAY_MILLIS = 86_400_000;
  private static final int MINUTE_MILLIS = 60_000;

  public static final long NOT_A_TIME = Long.MIN_VALUE;
  public static final long NO_ZONE = Long.MIN_VALUE + 1;
  public static final int MAX_CHARS = 30;

  private static final int DAYS_TO_1970 = 865_565;
  private static final int BAD = -1_000_000;

  private Times() {}

  /** Reads a time, in the given zone if it names none, or throws {@link BadInputException}. */
  public static long parse(String text, @Nullable ZoneId zone) {
    long millis = scan(text.toCharArray(), 0, text.length(), zone);
    if (millis == NOT_A_TIME || millis == NO_ZONE) {
      throw new BadInputException(
          BadInputException.quote(text)
              + (millis == NO_ZONE
                  ? " has no zone; add Z or an offset such as +01:00"
                  : " is not an RFC 3339 time such as 2027-01-05T08:00:00Z"));
    }
    // A query's bound is one instant, so only what can be no offset is taken for an interval.
    if (TimeSlots.isInterval(text, zone)) {
      throw new BadInputException(TimeSlots.fault(text));
    }
    return millis;
  }

  /** Reads the parameter {@code tz}, or throws {@link BadInputException}. */
  public static ZoneId zone(String tz) {
    try {
      return ZoneId.of(tz);
    } catch (DateTimeException e) {
      throw new BadInputException(
          "tz "
              + BadInputException.quote(tz)
              + " is not a time zone such as Europe/Berlin, UTC or -05:00");
    }
  }

  /** In UTC with three decimals, as in {@code 2027-01-05T08:00:00.250Z}. */
  public static String format(long millis) {
    var text = new AsciiBuffer(MAX_CHARS);
    write(text, millis);
    return text.toString();
  }

  public static void write(AsciiBuffer out, long millis) {
    long minute = Math.floorDiv(millis, MINUTE_MILLIS);
    // Rows mostly come in order of time.
    if (!out.repeat(minute)) {
      int from = out.size();
      writeMinute(out, millis);
      out.remember(minute, from);
    }
    int ofMinute = Math.floorMod(millis, MINUTE_MILLIS);
    out.seconds(ofMinute / 1000, ofMinute % 1000).put('Z');
  }

  private static void writeMinute(AsciiBuffer out, long millis) {
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(millis, DAY_MILLIS));
    if (date.getYear() >= 0 && date.getYear() <= 9999) {
      out.digits(date.getYear() / 100, 2);
      out.pairs(date.getYear() % 100, date.getMonthValue(), date.getDayOfMonth(), '-');
    } else {
      date.toString().chars().forEach(c -> out.put((char) c));
    }
    int ofDay = (int) Math.floorMod(millis, DAY_MILLIS);
    out.put('T')
        .digits(ofDay / 3_600_000, 2)
        .put(':')
        .digits(ofDay / MINUTE_MILLIS % 60, 2)
        .put(':');
  }

  /**
   * The time, {@link #NOT_A_TIME}, or {@link #NO_ZONE} if neither the text nor the call has one.
   */
  public static long scan(char[] text, int from, int until, @Nullable ZoneId zone) {
    if (until - from < 16
        || text[from + 4] != '-'
        || text[from + 7] != '-'
        || (text[from + 10] != 'T' && text[from + 10] != ' ' && text[from + 10] != 't')
        || text[from + 13] != ':') {
      return NOT_A_TIME;
    }
    int year = 100 * two(text, from) + two(text, from + 2);
    int month = two(text, from + 5);
    int day = two(text, from + 8);
    int hour = two(text, from + 11);
    int minute = two(text, from + 14);
    int second = 0;
    int millis = 0;
    int at = from + 16;
    if (at + 3 <= until && text[at] == ':') {
      second = two(text, at + 1);
      at += 3;
      if (at + 1 < until && (text[at] == '.' || text[at] == ',') && isDigit(text[at + 1])) {
        int first = at + 1;
        for (at = first; at < until && isDigit(text[at]); at++) {
          millis = at < first + 3 ? 10 * millis + text[at] - '0' : millis;
        }
        millis *= at - first == 1 ? 100 : at - first == 2 ? 10 : 1;
      }
    }
    int offsetMinutes = at == until ? 0 : offsetMinutes(text, at, until);
    if ((year | hour | minute | second | (month - 1) | (day - 1)) < 0
        || month > 12
        || (day > 28 && day > Month.of(month).length(Year.isLeap(year)))
        || hour > 23
        || minute > 59
        || second > 60
        || offsetMinutes == BAD) {
      return NOT_A_TIME;
    }
    long minutes = epochDay(year, month, day) * 1440L + hour * 60L + minute;
    long seconds = (minutes - offsetMinutes) * 60 + Math.min(second, 59);
    if (at == until) {
      if (zone == null) {
        return NO_ZONE;
      }
      seconds = epochSecond(LocalDateTime.ofEpochSecond(seconds, 0, ZoneOffset.UTC), zone);
    }
    // A leap second ends a UTC day, and counts as the second before it, as in java.time.
    boolean falseLeap = second == 60 && Math.floorMod(seconds, 86_400) != 86_399;
    return falseLeap ? NOT_A_TIME : seconds * 1000 + millis;
  }

  /** Throws {@link BadInputException} for a time that daylight saving skips or repeats. */
  static long epochSecond(LocalDateTime local, ZoneId zone) {
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
    if (offsets.size() != 1) {
      throw new BadInputException(
          "time "
              + local
              + (offsets.isEmpty() ? " is skipped" : " is repeated")
              + " by daylight saving in "
              + zone
              + "; send it with an offset");
    }
    return local.toEpochSecond(offsets.getFirst());
  }

  /** Years start in March here, so that the leap day comes last, and 400 years early. */
  private static int epochDay(int year, int month, int day) {
    int years = year + (month > 2 ? 400 : 399);
    int dayOfYear = (153 * (month > 2 ? month - 3 : month + 9) + 2) / 5 + day - 1;
    return 365 * years + years / 4 - years / 100 + years / 400 + dayOfYear - DAYS_TO_1970;
  }

  private static int offsetMinutes(char[] text, int from, int until) {
    int at = text[from] == ' ' && from + 1 < until ? from + 1 : from;
    int length = until - at;
    char sign = text[at];
    if (sign != '+' && sign != '-') {
      boolean utc =
          length == 1
              ? sign == 'Z' || sign == 'z'
              : length == 3 && sign == 'U' && text[at + 1] == 'T' && text[at + 2] == 'C';
      return utc ? 0 : BAD;
    }
    if (length != 3 && length != 5 && (length != 6 || text[at + 3] != ':')) {
      return BAD;
    }
    int hours = two(text, at + 1);
    int minutes = length == 3 ? 0 : two(text, until - 2);
    if ((hours | minutes) < 0 || hours > 23 || minutes > 59) {
      return BAD;
    }
    return (sign == '-' ? -1 : 1) * (60 * hours + minutes);
  }

  /** Two digits, or a number so far below zero that the sums above stay negative. */
  private static int two(char[] text, int at) {
    int tens = text[at] - '0';
    int ones = text[at + 1] - '0';
    return (tens | ones | (9 - tens) | (9 - ones)) < 0 ? BAD : 10 * tens + ones;
  }

  public static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }
}
