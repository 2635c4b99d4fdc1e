package io.gridfold.cli.binary;

import io.gridfold.input.row.Field;
import io.gridfold.input.row.Hemispheres;
import java.math.BigDecimal;
import java.math.BigInteger;
import tools.jackson.core.JsonGenerator;

/**
 * Spells single values, as a Parquet table's are spelt. What their types say of them is judged
 * here, by the fields that they hold, or by {@code InputOptions.forTypedInput}.
 */
final class Scalars {
  /** Far more than a stored number's digits, and few enough to print at once. */
  private static final int MOST_DECIMAL_BYTES = 64;

  /** No longer text names a hemisphere. */
  static final int SHORT_BYTES = 16;

  /** From here on, several whole numbers are rounded to one double. */
  private static final double LEAST_ROUNDED = 0x1p53;

  private Scalars() {}

  static void write(Object value, Place place, JsonGenerator out) {
    switch (value) {
      case Long number -> out.writeNumber(number);
      case Boolean truth -> out.writeBoolean(truth);
      case Float number when Float.isFinite(number) -> out.writeNumber(number);
      case Double number when Double.isFinite(number) -> writeDouble(number, place, out);
      case BigDecimal number ->
          out.writeNumber(
              Math.abs((long) number.scale()) < 100 ? number.toPlainString() : number.toString());
      // A NaN is often a float's only mark for no value.
      case Number number when Double.isNaN(number.doubleValue()) && place.mayBeMissing() ->
          out.writeNull();
      case Number _ -> out.writeString("not finite");
      default -> out.writeString(value.toString());
    }
  }

  /** A time or a sensor with an exponent counts as rounded, as a float's is. */
  private static void writeDouble(double number, Place place, JsonGenerator out) {
    double size = Math.abs(number);
    if (size < 1e7 || (size >= LEAST_ROUNDED && place.holds(Field.SENSOR))) {
      out.writeNumber(number);
    } else {
      out.writeNumber(BigDecimal.valueOf(number).toPlainString());
    }
  }

  /** The digits are in two's complement, with the highest first. */
  static Object decimal(byte[] bytes, int from, int length, int scale) {
    return length == 0 || length > MOST_DECIMAL_BYTES
        ? "a decimal out of range"
        : new BigDecimal(new BigInteger(bytes, from, length), scale);
  }

  /** Keeps a member that no option names if it may show that the position lacks its signs. */
  static void writeUnread(String name, String text, JsonGenerator out) {
    if (text.length() <= SHORT_BYTES && Hemispheres.of(text.toCharArray(), 0, text.length()) != 0) {
      out.writeStringProperty(name, text);
    }
  }
}
