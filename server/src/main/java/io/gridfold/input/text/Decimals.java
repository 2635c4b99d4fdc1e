package io.gridfold.input.text;

import java.math.BigDecimal;
import java.math.BigInteger;

/** Decimal text to and from fixed point. Rounding works on the digits, never on a double. */
public final class Decimals {
  /** The decimal places of a stored position. */
  public static final int DEGREE_SCALE = 7;

  /** The decimal places of a stored value. */
  public static final int VALUE_SCALE = 6;

  public static final long NOT_A_NUMBER = Long.MIN_VALUE;

  /** Larger magnitudes come out as this one. */
  public static final long LIMIT = 1_000_000_000_000_000_000L;

  public static final int MAX_CHARS = 21;

  private static final int DIGITS = 18;
  private static final long[] TENS = new long[DIGITS + 1];

  static {
    TENS[0] = 1;
    for (int i = 1; i <= DIGITS; i++) {
      TENS[i] = 10 * TENS[i - 1];
    }
  }

  private Decimals() {}

  /**
   * The number times 10 to the {@code scale}, to the nearest whole, ties to even. Throws {@link
   * BadInputException} unless that is a number of at most 18 digits.
   */
  public static long parse(String text, int scale) {
    long scaled = parseBound(text, scale);
    if (Math.abs(scaled) == LIMIT) {
      throw new BadInputException(BadInputException.quote(text) + " is too large");
    }
    return scaled;
  }

  /**
   * As {@link #parse}, but a number of more digits comes out just beyond all those that it takes.
   */
  public static long parseBound(String text, int scale) {
    char[] chars = text.strip().toCharArray();
    long scaled = scan(chars, 0, chars.length, '.', scale, false);
    if (scaled == NOT_A_NUMBER) {
      throw new BadInputException(BadInputException.quote(text) + " is not a decimal number");
    }
    return scaled;
  }

  public static long tenTo(int power) {
    return TENS[power];
  }

  public static String degrees(long e7) {
    return format(e7, DEGREE_SCALE);
  }

  public static String value(long e6) {
    return format(e6, VALUE_SCALE);
  }

  public static String value(BigInteger e6) {
    return e6.bitLength() < Long.SIZE
        ? value(e6.longValue())
        : new BigDecimal(e6, VALUE_SCALE).stripTrailingZeros().toPlainString();
  }

  /** A plain decimal with no exponent and no trailing zeros. The scale is 1 to 8. */
  static String format(long scaled, int scale) {
    var text = new AsciiBuffer(MAX_CHARS);
    write(text, scaled, scale);
    return text.toString();
  }

  public static void write(AsciiBuffer out, long scaled, int scale) {
    if (scaled < 0) {
      out.put('-');
    }
    long whole = Math.abs(scaled / TENS[scale]);
    long fraction = Math.abs(scaled % TENS[scale]);
    int width = 1;
    while (width <= DIGITS && whole >= TENS[width]) {
      width++;
    }
    out.digits(whole, width);
    if (fraction != 0) {
      out.put('.').fraction(fraction, scale);
    }
  }

  /**
   * Reads a sign, digits around at most one {@code mark}, and an exponent, in one pass.
   *
   * @param floor whether to round down, and not to the nearest
   * @return the scaled number, held within {@link #LIMIT}, or {@link #NOT_A_NUMBER}
   */
  public static long scan(char[] text, int from, int until, char mark, int scale, boolean floor) {
    int at = from;
    boolean negative = at < until && (text[at] == '-' || text[at] == '\u2212');
    if (negative || (at < until && text[at] == '+')) {
      at++;
    }
    int first = at;
    int markAt = -1;
    long digits = 0;
    int dropped = 0;
    // The digits past the 18th, as a fraction in twentieths: the first one doubled, plus 1 if any
    // later one is not zero.
    int tail = 0;
    for (; at < until; at++) {
      int digit = text[at] - '0';
      if (digit < 0 || digit > 9) {
        if (text[at] != mark || markAt >= 0) {
          break;
        }
        markAt = at;
      } else if (digits < LIMIT / 10) {
        digits = 10 * digits + digit;
      } else {
        tail |= dropped++ == 0 ? 2 * digit : Math.min(digit, 1);
      }
    }
    long exponent = at == until ? 0 : exponent(text, at, until);
    if (at - first == (markAt < 0 ? 0 : 1) || exponent == NOT_A_NUMBER) {
      return NOT_A_NUMBER;
    }
    long shift = scale + exponent + dropped - (markAt < 0 ? 0 : at - markAt - 1);
    long magnitude;
    if (shift > 0) {
      int places = (int) Math.min(shift, DIGITS);
      magnitude = digits < TENS[DIGITS - places] ? digits * TENS[places] : LIMIT;
    } else {
      magnitude = shift == 0 && tail == 0 ? digits : round(digits, tail, -shift, floor, negative);
    }
    return negative ? -magnitude : magnitude;
  }

  /** As {@link #scan}, with a decimal point or a decimal comma. The likelier is tried first. */
  public static long scanEither(
      char[] text, int from, int until, char likely, int scale, boolean floor) {
    long scaled = scan(text, from, until, likely, scale, floor);
    return scaled != NOT_A_NUMBER
        ? scaled
        : scan(text, from, until, likely == '.' ? ',' : '.', scale, floor);
  }

  private static long round(long digits, int tail, long places, boolean floor, boolean negative) {
    if (places > DIGITS) {
      return floor && negative && digits != 0 ? 1 : 0;
    }
    long unit = TENS[(int) places];
    long whole = digits / unit;
    long rest = digits % unit;
    if (floor) {
      return whole + (negative && (rest != 0 || tail != 0) ? 1 : 0);
    }
    long overHalf = places == 0 ? tail - 10 : 2 * rest - unit + Math.min(tail, 1);
    return whole + (overHalf == 0 ? whole & 1 : overHalf > 0 ? 1 : 0);
  }

  private static long exponent(char[] text, int from, int until) {
    int at = from + 1;
    boolean negative = at < until && text[at] == '-';
    if (negative || (at < until && text[at] == '+')) {
      at++;
    }
    if ((text[from] != 'e' && text[from] != 'E') || at == until) {
      return NOT_A_NUMBER;
    }
    long exponent = 0;
    for (; at < until; at++) {
      if (text[at] < '0' || text[at] > '9') {
        return NOT_A_NUMBER;
      }
      exponent = Math.min(10 * exponent + text[at] - '0', 1L << 40);
    }
    return negative ? -exponent : exponent;
  }
}
