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
  private static final Pattern MINUS_AFTER_MINUTES =
      Pattern.compile("(.{10})(.)(\\d\\d:\\d\\d) ?-(\\d\\d):?(\\d\\d)?");

  /** The offsets west of Greenwich that are no full hours, in minutes. */
  private static final Set<Integer> ODD_OFFSETS = Set.of(150, 210, 270, 570);

  private TimeSlots() {}

  /**
   * Throws {@link BadInputException} if a time may be an interval.
   *
   * @param joined whether its date and the rest came from two columns
   */
  static void refuse(String time, @Nullable ZoneId zone, boolean joined) {
    Matcher parts = MINUS_AFTER_MINUTES.matcher(time);
    if (parts.matches() && mayBeInterval(parts, zone, joined)) {
      throw new BadInputException(
          "time "
              + BadInputException.quote(time)
              + " may be an interval; keep only its start. If it ends in an offset, add the"
              + " seconds, or load it with time_format=yyyy-MM-dd HH:mmXXX");
    }
  }

  private static boolean mayBeInterval(Matcher parts, @Nullable ZoneId zone, boolean joined) {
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
    if (!realOffset || !parts.group(2).equals(" ")) {
      return !realOffset;
    }
    if (zone != null) {
      // The zone's own offset gives the same instant as the interval's start would.
      return zone.getRules().getValidOffsets(start).stream()
          .noneMatch(offset -> offset.getTotalSeconds() == -60 * end);
    }
    return joined || end == 0 || end > 60 * start.getHour() + start.getMinute();
  }
}
