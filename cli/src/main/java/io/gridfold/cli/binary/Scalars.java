package io.gridfold.cli.binary;

import io.gridfold.input.row.Hemispheres;
import java.math.BigDecimal;
import tools.jackson.core.JsonGenerator;

/** Spells single values as JSON, as a Parquet table's are spelt. */
final class Scalars {
  /** Far more than a stored number's digits, and few enough to print at once. */
  static final int MOST_DECIMAL_BYTES = 64;

  /** No longer text names a hemisphere. */
  static final int SHORT_BYTES = 16;

  private Scalars() {}

  static void write(Object value, JsonGenerator out) {
    switch (value) {
      case Long number -> out.writeNumber(number);
      case Boolean truth -> out.writeBoolean(truth);
      case Float number when Float.isFinite(number) -> out.writeNumber(number);
      // A time with an exponent would pass for a rounded one, as a float's is and a double's is
      // not.
      case Double number when Double.isFinite(number) && Math.abs(number) >= 1e7 ->
          out.writeNumber(BigDecimal.valueOf(number).toPlainString());
      case Double number when Double.isFinite(number) -> out.writeNumber(number);
      case BigDecimal number ->
          out.writeNumber(
              Math.abs((long) number.scale()) < 100 ? number.toPlainString() : number.toString());
      // A NaN is no number, and spoils only a row that needs it.
      case Number _ -> out.writeString("not finite");
      default -> out.writeString(value.toString());
    }
  }

  /** Keeps a member that no option names if it may show that the position lacks its signs. */
  static void writeUnread(String name, String text, JsonGenerator out) {
    if (text.length() <= SHORT_BYTES && Hemispheres.of(text.toCharArray(), 0, text.length()) != 0) {
      out.writeStringProperty(name, text);
    }
  }
}
