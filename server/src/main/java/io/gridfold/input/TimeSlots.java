package io.gridfold.input;

import io.gridfold.input.TimeDoubts.Sign;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells a counting interval such as 07:00-08:00 from a time with no seconds and an offset. */
final class TimeSlots {
  private static final int MINUTE_CHARS = 16;

  /** A shift or a night may last for hours, but only one from the evening on lasts longer. */
  private static final int SHIFT_MINUTES = 12 * 60;

  private static final int EVENING_MINUTE = 16 * 60;
  private static final int DAY_MINUTES = 24 * 60;

  private static final Pattern MINUS_AFTER_MINUTES =
      Pattern.compile("(.{10})(.)(\\d\\d:\\d\\d) ?-(\\d\\d):?(\\d\\d)?");

  /** The offsets west of Greenwich that are no full hours, in minutes. */
  private static final Set<Integer> ODD_OFFSETS = Set.of(150, 210, 270, 570);

  private TimeSlots() {}

  static Sign of(char[] text, int from, int until, @Nullable ZoneId zone) {
    int at = from + MINUTE_CHARS;
    if (until - at < 3 || (text[at] != '-' && (text[at] != ' ' || text[at + 1] != '-'))) {
      return Sign.NONE;
    }
    return of(new String(text, from, until - from), zone);
  }

  private static Sign of(String time, @Nullable ZoneId zone) {
    Matcher parts = MINUS_AFTER_MINUTES.matcher(time);
    if (!parts.matches()) {
      return Sign.NONE;
    }
    LocalDateTime start;
    try {
      start = LocalDateTime.parse(parts.group(1) + 'T' + parts.group(3));
    } catch (DateTimeException _) {
      return Sign.NONE;
    }
    int end =
        60 * Integer.parseInt(parts.group(4))
            + (parts.group(5) == null ? 0 : Integer.parseInt(parts.group(5)));
    boolean realOffset = (end % 60 == 0 && end <= 12 * 60) || ODD_OFFSETS.contains(end);
    // An interval's end is spelt like its start, with a colon.
    if (!realOffset || !parts.group(2).equals(" ") || time.indexOf(':', MINUTE_CHARS) < 0) {
      return realOffset ? Sign.NONE : Sign.INTERVAL;
    }
    // The zone's own offset gives the same instant as the interval's start would.
    if (zone != null
        && zone.getRules().getValidOffsets(start).stream()
            .anyMatch(offset -> offset.getTotalSeconds() == -60 * end)) {
      return Sign.NONE;
    }
    int from = 60 * start.getHour() + start.getMinute();
    if (from < end || end == 0) {
      return end == 0 ? Sign.INTERVAL : Sign.DAY_SLOT;
    }
    boolean tooLong = end + DAY_MINUTES - from > SHIFT_MINUTES && from < EVENING_MINUTE;
    return tooLong && from != end ? Sign.OFFSET : Sign.NIGHT_SLOT;
  }

  /** The time of day before the minus. */
  static String start(String time) {
    return time.substring(MINUTE_CHARS - 5, MINUTE_CHARS);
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
