package io.gridfold.input.row;

import io.gridfold.reading.Measurements;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The {@link Measurements} of some lines of line protocol, joined by commas. A command that turns
 * lines into CSV sends them along, so that a node can judge the rows as it would the lines.
 */
public final class Quantity {
  /** That of any other form. */
  public static final String UNNAMED = "";

  private static final Pattern PARAMETER = Pattern.compile("; quantity=([\\w.,*-]{1,2048})(;|$)");

  private Quantity() {}

  public static List<String> names(String quantity) {
    return quantity.isEmpty() ? List.of() : List.of(quantity.split(",", -1));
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
