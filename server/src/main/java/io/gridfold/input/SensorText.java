package io.gridfold.input;

import static io.gridfold.input.BadInputException.quote;

import io.gridfold.reading.Rows;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;

/** The rules for a sensor's name. */
final class SensorText {
  private static final String FORMULA_STARTS = "=+-@\t\r";

  private SensorText() {}

  /** Writes the name as UTF-8 and gives its length, or throws {@link BadInputException}. */
  static int encode(char[] text, int from, int until, byte[] into) {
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
  static boolean needsGuard(CharSequence name) {
    int at = 0;
    while (at < name.length() && name.charAt(at) == '\'') {
      at++;
    }
    return at < name.length() && FORMULA_STARTS.indexOf(name.charAt(at)) >= 0;
  }

  static boolean hasGuard(char[] text, int from, int until) {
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
