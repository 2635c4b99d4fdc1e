package io.gridfold.input.row;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Decimals;
import io.gridfold.input.text.Times;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the positions and values of one input, with a decimal point or a decimal comma. Only a
 * value such as 1,234 or 1.234 can be mistaken, since its mark may group thousands. Positions never
 * do, so they show which mark the input uses. One thread uses it.
 */
final class NumberReader {
  static final char NO_MARK = 0;

  static final int MAX_LAT_E7 = 900_000_000;
  static final int MAX_LON_E7 = 1_800_000_000;

  private static final Pattern GROUPED =
      Pattern.compile(
          "([-+\u2212]?[1-9]\\d{0,2}([., '\u2019\u00a0\u202f])\\d{3}(?:\\2\\d{3}){0,4})((?!\\2)[.,]\\d+)?");

  private final char statedMark;
  private final Doubts doubts;
  private char positionMark;

  /** The mark in the latest value that may group thousands, or {@link #NO_MARK}. */
  char doubtfulMark;

  boolean latFitsAsLon;

  /**
   * Starts an input.
   *
   * @param statedMark what {@code decimal=} says, or {@link #NO_MARK}
   * @param likelyMark is tried first, until a position shows another
   */
  NumberReader(char statedMark, char likelyMark, Doubts doubts) {
    this.doubts = doubts;
    this.statedMark = statedMark;
    this.positionMark = likelyMark;
  }

  int position(Field field, char[] text, int from, int until) {
    long e7 = Decimals.scan(text, from, until, positionMark, Decimals.DEGREE_SCALE, false);
    if (e7 == Decimals.NOT_A_NUMBER) {
      e7 = Decimals.scan(text, from, until, other(positionMark), Decimals.DEGREE_SCALE, false);
      positionMark = e7 == Decimals.NOT_A_NUMBER ? positionMark : other(positionMark);
    }
    return checked(field, e7, text, from, until);
  }

  /** A position in whole degrees shows nothing. */
  private void showMark(char[] text, int from, int until) {
    for (int at = from; at < until && doubts.shownMark() != positionMark; at++) {
      if (text[at] == positionMark) {
        doubts.showMark(positionMark);
      }
    }
  }

  /**
   * As {@link #position}, for one of two numbers that a comma separates. They must have points, and
   * so say nothing of a file in which a decimal comma is likely.
   */
  int partOfPosition(Field field, char[] text, int from, int until) {
    long e7 = Decimals.scan(text, from, until, '.', Decimals.DEGREE_SCALE, false);
    return checked(field, e7, text, from, until);
  }

  boolean readsPoints() {
    return positionMark == '.';
  }

  private int checked(Field field, long e7, char[] text, int from, int until) {
    if (e7 == Decimals.NOT_A_NUMBER) {
      throw notANumber(field, text, from, until);
    }
    showMark(text, from, until);
    if (Math.abs(e7) > (field == Field.LAT ? MAX_LAT_E7 : MAX_LON_E7)) {
      latFitsAsLon |= field == Field.LAT && Math.abs(e7) <= MAX_LON_E7;
      throw new BadInputException(
          field.key
              + " "
              + quote(text, from, until)
              + (field == Field.LAT ? " is outside -90 to 90" : " is outside -180 to 180"));
    }
    return (int) e7;
  }

  /** Whether the row's latitude was refused, and the two would be valid the other way round. */
  boolean wouldFitSwapped(int lonE7) {
    return latFitsAsLon && Math.abs(lonE7) <= MAX_LAT_E7;
  }

  /**
   * Reads a value, which may leave a {@link #doubtfulMark}.
   *
   * @param bare whether it is a number of JSON or line protocol, whose point is always decimal
   */
  long value(char[] text, int from, int until, boolean bare) {
    long e6 = Decimals.scanEither(text, from, until, positionMark, Decimals.VALUE_SCALE, false);
    doubtfulMark = NO_MARK;
    if (e6 == Decimals.NOT_A_NUMBER) {
      e6 = grouped(text, from, until);
    } else if (!bare && mayGroupThousands(text, from, until)) {
      if (statedMark == NO_MARK) {
        doubtfulMark = text[until - 4];
      } else if (statedMark != text[until - 4]) {
        e6 *= 1000;
      }
    }
    if (Math.abs(e6) >= Decimals.LIMIT) {
      throw new BadInputException(
          "value " + quote(text, from, until) + " is too large; its magnitude must be below 1e12");
    }
    return e6;
  }

  /** Whether a valid number is one to three digits, not led by 0, then a mark and three digits. */
  private static boolean mayGroupThousands(char[] text, int from, int until) {
    int mark = until - 4;
    if (mark <= from || (text[mark] != '.' && text[mark] != ',')) {
      return false;
    }
    int first = Times.isDigit(text[from]) ? from : from + 1;
    return first < mark
        && mark - first <= 3
        && text[first] != '0'
        && Times.isDigit(text[mark + 1])
        && Times.isDigit(text[mark + 2]);
  }

  private static long grouped(char[] text, int from, int until) {
    Matcher parts = GROUPED.matcher(new String(text, from, until - from));
    if (!parts.matches()) {
      throw notANumber(Field.VALUE, text, from, until);
    }
    String fraction = parts.group(3) == null ? "" : "." + parts.group(3).substring(1);
    char[] plain = (parts.group(1).replace(parts.group(2), "") + fraction).toCharArray();
    return Decimals.scan(plain, 0, plain.length, '.', Decimals.VALUE_SCALE, false);
  }

  private static char other(char mark) {
    return mark == '.' ? ',' : '.';
  }

  private static BadInputException notANumber(Field field, char[] text, int from, int until) {
    return new BadInputException(
        field.key + " " + quote(text, from, until) + " is not a decimal number");
  }
}
