package io.gridfold.http;

import static io.gridfold.input.BadInputException.quote;

import io.gridfold.input.BadInputException;
import io.gridfold.input.Times;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the times and durations of a query, as milliseconds. */
final class QueryTimes {

  /** Years 0 to 9999, which RFC 3339 can print. */
  private static final long FIRST_MILLIS = -62_167_219_200_000L;

  private static final long LAST_MILLIS = 253_402_300_799_999L;
  private static final Pattern DURATION = Pattern.compile("([0-9]{1,18})(ms|s|m|h|d)");

  private static final Pattern EPOCH_MILLIS = Pattern.compile("-?[0-9]{1,18}(\\.[0-9]{1,18})?");
  private static final Pattern LOST_PLUS = Pattern.compile(" (?=[0-9]{2}(:?[0-9]{2})?$)");

  private QueryTimes() {}

  /** Reads RFC 3339, epoch milliseconds, {@code now} or {@code now-DURATION}, and a final /UNIT. */
  static long instant(String name, String text, long nowMillis) {
    int slash = text.length() - 2;
    Long unit =
        slash > 0 && text.charAt(slash) == '/'
            ? Times.UNIT_MILLIS.get(text.substring(slash + 1))
            : null;
    String time = unit == null ? text : text.substring(0, slash);
    long millis;
    if (time.equals("now")) {
      millis = nowMillis;
    } else if (time.startsWith("now-")) {
      millis = nowMillis - amount("what follows now- in " + name, time.substring("now-".length()));
    } else {
      millis = absolute(name, time);
    }
    if (millis < FIRST_MILLIS || millis > LAST_MILLIS) {
      throw HttpError.badRequest(name + " must lie in the years 0 to 9999, but got " + quote(text));
    }
    return unit == null ? millis : millis - Math.floorMod(millis, unit);
  }

  static boolean isRelative(String text) {
    return text.startsWith("now");
  }

  private static long absolute(String name, String text) {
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
    try {
      // In a URL, an offset's plus that nobody escaped arrives as a space.
      return Times.parse(
          text.indexOf(' ', 11) < 0 ? text : LOST_PLUS.matcher(text).replaceFirst("+"));
    } catch (BadInputException e) {
      throw HttpError.badRequest(
          name + ": " + e.getMessage() + "; epoch milliseconds, now and now-10m work too");
    }
  }

  /** Reads a duration above zero, such as {@code 10m}. */
  static long duration(String name, String text) {
    long millis = amount(name, text);
    if (millis == 0) {
      throw HttpError.badRequest(name + " must be longer than zero");
    }
    return millis;
  }

  private static long amount(String name, String text) {
    Matcher parts = DURATION.matcher(text);
    if (!parts.matches()) {
      throw HttpError.badRequest(
          name
              + " must be a whole number with a unit (ms, s, m, h or d), such as 10m, but got "
              + quote(text));
    }
    long count = Long.parseLong(parts.group(1));
    long unit = Objects.requireNonNull(Times.UNIT_MILLIS.get(parts.group(2)));
    if (count > LAST_MILLIS / unit) {
      throw HttpError.badRequest(name + " is longer than 8,000 years: " + quote(text));
    }
    return count * unit;
  }
}
