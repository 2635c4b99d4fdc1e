package io.gridfold.input.text;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.reading.Rows;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The rules for a sensor's name. */
public final class SensorText {
  private static final String FORMULA_STARTS = "=+-@\t\r";

  /** It needs a mark or a plus, since a hexadecimal id such as 4E12 has neither. */
  private static final Pattern EXPONENT =
      Pattern.compile("\\d(?:[.,](\\d++)[eE]\\+?|[eE]\\+)(\\d{1,3})");

  private SensorText() {}

  /** Whether a name is a number whose exponent stands for digits, as in 3.52094E+14. */
  public static boolean mayBeRounded(byte[] name, int from, int length) {
    return length > 3
        && (name[from + 1] == '.' || name[from + 1] == ',' || name[from + 2] == '+')
        && Times.isDigit((char) name[from])
        && lacksDigits(new String(name, from, length, StandardCharsets.ISO_8859_1));
  }

  private static boolean lacksDigits(String name) {
    if (name.indexOf('E') < 0 && name.indexOf('e') < 0) {
      return false;
    }
    Matcher parts = EXPONENT.matcher(name);
    return parts.matches() && parts.end(1) - parts.start(1) < Integer.parseInt(parts.group(2));
  }

  /** Writes the name as UTF-8 and gives its length, or throws {@link BadInputException}. */
  public static int encode(char[] text, int from, int until, byte[] into) {
    int length = until - from;
    if (length > Rows.MAX_SENSOR_BYTES) {
      throw tooLong(text, from, until);
    }
    int bits = 0;
    for (int i = 0; i < length; i++) {
      bits |= text[from + i];
      into[i] = (byte) text[from + i];
    }
    if (bits < 0x80) {
      return length;
    }
    String name = new String(text, from, length);
    // Decoders put U+FFFD for bytes that are not UTF-8, which would merge different sensors.
    if (name.indexOf('\ufffd') >= 0 || !StandardCharsets.UTF_8.newEncoder().canEncode(name)) {
      throw new BadInputException(
          "sensor " + quote(name) + " is not valid text; save the file with the UTF-8 encoding");
    }
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    if (bytes.length > Rows.MAX_SENSOR_BYTES) {
      throw tooLong(text, from, until);
    }
    System.arraycopy(bytes, 0, into, 0, bytes.length);
    return bytes.length;
  }

  /**
   * Whether an export puts a quote before this name: it is a formula after any quotes of its own.
   * Counting those makes {@link #hasGuard} the exact inverse.
   */
  public static boolean needsGuard(CharSequence name) {
    int at = 0;
    while (at < name.length() && name.charAt(at) == '\'') {
      at++;
    }
    return at < name.length() && FORMULA_STARTS.indexOf(name.charAt(at)) >= 0;
  }

  public static boolean hasGuard(char[] text, int from, int until) {
    return from < until
        && text[from] == '\''
        && needsGuard(CharBuffer.wrap(text, from, until - from));
  }

  private static BadInputException tooLong(char[] text, int from, int until) {
    return new BadInputException(
        "sensor "
            + quote(text, from, until)
            + " is longer than "
            + Rows.MAX_SENSOR_BYTES
            + " bytes");
  }
}
