package io.gridfold.input.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names what a line of line protocol measures: its value's field or, if that is just {@code value},
 * its measurement. A dataset takes one quantity only. The names are short and need no quotes in a
 * header.
 */
public final class Quantity {
  /** That of any other form, and of lines whose value an option has chosen. */
  public static final String UNNAMED = "";

  private static final int MOST_CHARS = 128;
  private static final Pattern ODD = Pattern.compile("[^\\w.-]");
  private static final Pattern PARAMETER =
      Pattern.compile("; quantity=([\\w.-]{1," + MOST_CHARS + "})(;|$)");

  private Quantity() {}

  /** Whether a line with these keys says only in its measurement what it measures. */
  public static boolean isInMeasurement(InputOptions options, KeyChoice keys) {
    return !isChosen(options)
        && (keys.isByAlias(Field.VALUE) || options.dataset.equalsIgnoreCase(Field.VALUE.key));
  }

  /** That of any other line. */
  public static String ofField(InputOptions options) {
    return isChosen(options) ? UNNAMED : options.dataset;
  }

  public static String ofMeasurement(InputOptions options, String measurement) {
    if (measurement.equalsIgnoreCase(options.dataset)) {
      return options.dataset;
    }
    String name = measurement.toLowerCase(Locale.ROOT);
    String plain =
        ODD.matcher(name.substring(0, Math.min(name.length(), MOST_CHARS / 2))).replaceAll("_");
    return plain.equals(name) ? name : plain + "-" + UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
  }

  private static boolean isChosen(InputOptions options) {
    return options.constantE6 != null || options.names.isGiven(Field.VALUE);
  }

  /** The {@code Content-Type} of lines that a command has turned into CSV. */
  public static String addTo(String contentType, String quantity) {
    return quantity.equals(UNNAMED) ? contentType : contentType + "; quantity=" + quantity;
  }

  public static String in(String contentType) {
    if (contentType.indexOf(';') < 0) {
      return UNNAMED;
    }
    Matcher found = PARAMETER.matcher(contentType);
    return found.find() ? found.group(1) : UNNAMED;
  }
}
