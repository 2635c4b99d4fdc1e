package io.gridfold.input;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the digits of a numeric time say of rounding. Spreadsheets, awk and C print six or seven,
 * which is up to hours off. But writers of the shortest spelling give a round time the same way.
 */
enum TimeDigits {
  /** It is not rounded, and says nothing of the other times. */
  NEUTRAL,
  /** It has more digits than rounding leaves. */
  FINE,
  /** It has been rounded, unless other times of its input are fine. */
  COARSE;

  /** What the seventh digit of a time of this century counts. */
  private static final long STEP_MILLIS = 1_000_000;

  private static final long MINUTE_MILLIS = 60_000;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final Pattern EXPONENT = Pattern.compile("\\+?[0.,]*+([\\d.,]++)[eE](\\+?)\\d++");

  /** Judges a number that has been read as this time. */
  static TimeDigits of(char[] text, int from, int until, long millis) {
    if (millis % STEP_MILLIS != 0) {
      return FINE;
    }
    Matcher parts = EXPONENT.matcher(new String(text, from, until - from));
    if (!parts.matches()) {
      return NEUTRAL;
    }
    long digits = parts.group(1).chars().filter(c -> Times.isDigit((char) c)).count();
    // Every fifth full hour has only seven digits. An exponent with no sign is Java's, whose
    // doubles are exact, and a feed on whole minutes has only six digits three times a day.
    boolean signed = !parts.group(2).isEmpty();
    boolean coarse =
        digits == 7
            ? signed && millis % HOUR_MILLIS != 0
            : digits > 1 && digits < 7 && (signed || millis % MINUTE_MILLIS != 0);
    return coarse ? COARSE : NEUTRAL;
  }

  static String lost(String time) {
    return "time "
        + BadInputException.quote(time)
        + " has lost its last digits, as in a spreadsheet or awk; save the column with all of them";
  }
}
