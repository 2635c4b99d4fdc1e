package io.gridfold.input.text;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The spellings of a position in one cell. */
public final class PointText {
  private static final Pattern PAIR = Pattern.compile("[ (]*+[-+.\\d]++ *+, *+[-+.\\d]++[ )]*+");

  /** Databases differ on which of these numbers comes first. */
  private static final Pattern UNORDERED =
      Pattern.compile("(?i)(?:SRID=4326;)?POINT *+\\( *+([^ ,]++) ++([^ ,)]++) *+\\)|\\[([^]]++)]");

  private PointText() {}

  public static boolean isPair(String cell) {
    return PAIR.matcher(cell).matches() || PAIR.matcher(asPair(cell.strip())).matches();
  }

  /** Spells {@code POINT(1 2)} and {@code [1,2]} as {@code 1,2}, and leaves other text alone. */
  public static String asPair(String cell) {
    Matcher parts = UNORDERED.matcher(cell);
    if (!parts.matches()) {
      return cell;
    }
    return parts.group(3) == null ? parts.group(1) + ',' + parts.group(2) : parts.group(3);
  }
}
