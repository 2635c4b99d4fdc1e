package io.gridfold.input.text;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells a counting interval such as 07:00-08:00 from a time with no seconds and an offset. */
public final class TimeSlots {
  private static final int MINUTE_CHARS = 16;

  private static final Pattern MINUS_AFTER_MINUTES =
      Pattern.compile("(.{10})(.)(\\d\\d:\\d\\d) ?-(\\d\\d):?(\\d\\d)?");

  /** The offsets west of Greenwich that are no full hours, in minutes. */
  private static final Set<Integer> ODD_OFFSETS = Set.of(150, 210, 270, 570);

  private TimeSlots() {}

  /** Whether a time ends in a minus and what no place has as its offset. */
  static boolean isInterval(String time, @Nullable ZoneId zone) {
    return mayBeInterval(time, zone, false);
  }

  /** Whether a time may be an interval, and would then start at another instant. */
  public static boolean mayBeInterval(char[] text, int from, int until, @Nullable ZoneId zone) {
    int at = from + MINUTE_CHARS;
    if (until - at < 3 || (text[at] != '-' && (text[at] != ' ' || text[at + 1] != '-'))) {
      return false;
    }
    return mayBeInterval(new String(text, from, until - from), zone, true);
  }

  private static boolean mayBeInterval(String time, @Nullable ZoneId zone, boolean evenIfOffset) {
    Matcher parts = MINUS_AFTER_MINUTES.matcher(time);
    if (!parts.matches()) {
      return false;
    }
    LocalDateTime start;
    try {
      start = LocalDateTime.parse(parts.group(1) + 'T' + parts.group(3));
    } catch (DateTimeException _) {
      return false;
    }
    int end =
        60 * Integer.parseInt(parts.group(4))
            + (parts.group(5) == null ? 0 : Integer.parseInt(parts.group(5)));
    boolean realOffset = (end % 60 == 0 && end <= 12 * 60) || ODD_OFFSETS.contains(end);
    // An interval's end is spelt like its start, with a colon.
    if (!realOffset || !parts.group(2).equals(" ") || time.indexOf(':', MINUTE_CHARS) < 0) {
      return !realOffset;
    }
    // The zone's own offset gives the same instant as the interval's start would.
    if (zone != null
        && zone.getRules().getValidOffsets(start).stream()
            .anyMatch(offset -> offset.getTotalSeconds() == -60 * end)) {
      return false;
    }
    return evenIfOffset || end == 0;
  }

  public static String fault(String time) {
    return "time "
        + BadInputException.quote(time)
        + " may be an interval; keep only its start. If it ends in an offset, add the"
        + " seconds, or load it with time_format=yyyy-MM-dd HH:mmXXX";
  }
}
