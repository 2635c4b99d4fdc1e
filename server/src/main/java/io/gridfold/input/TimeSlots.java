package io.gridfold.input;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells a counting interval such as 07:00-08:00 from a time with no seconds and an offset. */
final class TimeSlots {
  /** What a time is, as far as it shows by itself. */
  enum Kind {
    /** It has no minus after its minutes, or its spelling or the zone makes that an offset. */
    PLAIN,
    /** It has a real offset, and would be an unlikely interval. */
    OFFSET,
    /** It has a real offset, or is an interval over midnight. */
    NIGHT,
    /** It has a real offset, or is an interval within its day. */
    DAY,
    INTERVAL
  }

  private static final int MINUTE_CHARS = 16;

  /** An interval over midnight starts at the end of a working day, or later. */
  private static final int EVENING_HOUR = 16;

  private static final Pattern MINUS_AFTER_MINUTES =
      Pattern.compile("(.{10})(.)(\\d\\d:\\d\\d) ?-(\\d\\d):?(\\d\\d)?");

  /** The offsets west of Greenwich that are no full hours, in minutes. */
  private static final Set<Integer> ODD_OFFSETS = Set.of(150, 210, 270, 570);

  private TimeSlots() {}

  static Kind of(char[] text, int from, int until, @Nullable ZoneId zone) {
    int at = from + MINUTE_CHARS;
    if (until - at < 3 || (text[at] != '-' && (text[at] != ' ' || text[at + 1] != '-'))) {
      return Kind.PLAIN;
    }
    return of(new String(text, from, until - from), zone, false);
  }

  /**
   * Judges any text.
   *
   * @param joined whether its date and the rest came from two columns
   */
  static Kind of(String time, @Nullable ZoneId zone, boolean joined) {
    Matcher parts = MINUS_AFTER_MINUTES.matcher(time);
    if (!parts.matches()) {
      return Kind.PLAIN;
    }
    LocalDateTime start;
    try {
      start = LocalDateTime.parse(parts.group(1) + 'T' + parts.group(3));
    } catch (DateTimeException _) {
      return Kind.PLAIN;
    }
    int end =
        60 * Integer.parseInt(parts.group(4))
            + (parts.group(5) == null ? 0 : Integer.parseInt(parts.group(5)));
    boolean realOffset = (end % 60 == 0 && end <= 12 * 60) || ODD_OFFSETS.contains(end);
    if (!realOffset || !parts.group(2).equals(" ")) {
      return realOffset ? Kind.PLAIN : Kind.INTERVAL;
    }
    if (zone != null) {
      // The zone's own offset gives the same instant as the interval's start would.
      boolean own =
          zone.getRules().getValidOffsets(start).stream()
              .anyMatch(offset -> offset.getTotalSeconds() == -60 * end);
      return own ? Kind.PLAIN : Kind.INTERVAL;
    }
    if (joined || end == 0) {
      return Kind.INTERVAL;
    }
    int minutes = end - (60 * start.getHour() + start.getMinute());
    if (minutes > 0) {
      return Kind.DAY;
    }
    boolean shift = minutes == 0 || start.getHour() >= EVENING_HOUR;
    return shift && start.getMinute() % 15 == 0 ? Kind.NIGHT : Kind.OFFSET;
  }

  /** The time of day before the minus, in a time that is not plain. */
  static String start(String time) {
    return time.substring(MINUTE_CHARS - 5, MINUTE_CHARS);
  }

  static boolean startsInEvening(String time) {
    return Integer.parseInt(start(time), 0, 2, 10) >= EVENING_HOUR;
  }

  /** The minus and what follows it. */
  static String end(String time) {
    return time.substring(MINUTE_CHARS);
  }

  static String fault(String time) {
    return "time "
        + BadInputException.quote(time)
        + " may be an interval; keep only its start. If it ends in an offset, add the"
        + " seconds, or load it with time_format=yyyy-MM-dd HH:mmXXX";
  }
}
