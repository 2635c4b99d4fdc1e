package io.gridfold.input;

import io.gridfold.input.TimeDoubts.Sign;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the digits of a numeric time say of rounding. Spreadsheets, awk and C print six to eight,
 * which is up to hours off. But writers of the shortest spelling give a round time the same way.
 */
final class TimeDigits {
  /** What the seventh digit of a time of this century counts. */
  private static final long STEP_MILLIS = 1_000_000;

  private static final long MINUTE_MILLIS = 60_000;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final Pattern EXPONENT = Pattern.compile("\\+?[0.,]*+([\\d.,]++)[eE](\\+?)\\d++");

  private TimeDigits() {}

  /** Judges a number that has been read as this time. */
  static Sign of(char[] text, int from, int until, long millis) {
    if (millis % (STEP_MILLIS / 10) != 0) {
      return Sign.FINE;
    }
    Sign exact = millis % STEP_MILLIS == 0 ? Sign.NONE : Sign.FINE;
    Matcher parts =
        hasExponent(text, from, until)
            ? EXPONENT.matcher(new String(text, from, until - from))
            : null;
    if (parts == null || !parts.matches()) {
      return exact;
    }
    long digits = parts.group(1).chars().filter(c -> Times.isDigit((char) c)).count();
    // Every fifth full hour has only seven digits. An exponent with no sign is Java's, whose
    // doubles are exact, and a feed on whole minutes has only six digits three times a day.
    boolean signed = !parts.group(2).isEmpty();
    if (digits == 8 && signed) {
      return Sign.EIGHT_DIGITS;
    }
    boolean coarse =
        digits == 7
            ? signed && millis % HOUR_MILLIS != 0
            : digits > 1 && digits < 7 && (signed || millis % MINUTE_MILLIS != 0);
    return coarse && exact == Sign.NONE ? Sign.COARSE : exact;
  }

  private static boolean hasExponent(char[] text, int from, int until) {
    int at = from;
    while (at < until && text[at] != 'e' && text[at] != 'E') {
      at++;
    }
    return at < until;
  }

  static String lost(String time) {
    return "time "
        + BadInputException.quote(time)
        + " has lost its last digits, as in a spreadsheet or awk; save the column with all of them";
  }
}
