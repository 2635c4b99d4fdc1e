package io.gridfold.input.row;

import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Blanks;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Finds the letters that a GPS receiver writes beside a position with no signs. A set of them is a
 * mask. One alone says nothing, since it is as likely a heading.
 */
public final class Hemispheres {
  static final int NORTH = 1;
  static final int SOUTH = 2;
  static final int EAST = 4;
  static final int WEST = 8;

  /** The longest text that names one, with its blanks. */
  static final int MOST_CHARS = 8;

  static final String FAULT =
      "the position has no minus, but the row holds S or W, which may be its hemisphere; name the two"
          + " columns or keys, as in hemispheres=ns,ew, or give hemispheres=none";

  private static final List<String> WORDS = List.of("north", "south", "east", "west");

  /** Other things that are spelt with these letters, at the start of a word of a name. */
  private static final Pattern OTHER_MEANING =
      Pattern.compile("(?:(?<![A-Za-z])|(?<=[a-z])(?=[A-Z]))(?i:wind|heading|course|bearing|unit)");

  private Hemispheres() {}

  /**
   * Whether a column or key of this name may hold one. Any may whose name does not say otherwise,
   * since a refusal can be settled and a wrong position goes unnoticed.
   */
  public static boolean mayBeUnder(String name) {
    return !OTHER_MEANING.matcher(name).find() || tiesToPosition(name);
  }

  /** Whether a name ties its text to a coordinate, and so too that of all keys inside it. */
  public static boolean tiesToPosition(String name) {
    String text = name.toLowerCase(Locale.ROOT);
    return text.contains("lat")
        || text.contains("lon")
        || text.contains("lng")
        || text.contains("hemi");
  }

  static boolean mayStartWith(byte first) {
    int letter = first | ' ';
    return letter == 'n' || letter == 's' || letter == 'e' || letter == 'w' || first == ' ';
  }

  /** The one that a letter or a word names, in any letter case, or 0. */
  public static int of(char[] text, int start, int end) {
    if (end - start > MOST_CHARS) {
      return 0;
    }
    int from = Blanks.skip(text, start, end);
    int length = Blanks.drop(text, from, end) - from;
    int index = length == 0 ? -1 : "nsew".indexOf(text[from] | ' ');
    boolean named =
        index >= 0
            && (length == 1 || WORDS.get(index).equalsIgnoreCase(new String(text, from, length)));
    return named ? 1 << index : 0;
  }

  /** Whether the unread cells of a row name a pair that would put its position elsewhere. */
  static boolean mayMove(int named, long latE7, long lonE7) {
    return (named & (SOUTH | WEST)) != 0
        && (named & (NORTH | SOUTH)) != 0
        && (named & (EAST | WEST)) != 0
        && latE7 >= 0
        && lonE7 >= 0;
  }

  /** Reads a cell that {@code hemispheres=} names as 1 or -1. */
  static int sign(Field field, char[] text, int from, int until) {
    boolean ofLat = field == Field.NORTH_SOUTH;
    int named = of(text, from, until) & (ofLat ? NORTH | SOUTH : EAST | WEST);
    if (named == 0) {
      throw new BadInputException(
          "hemisphere "
              + BadInputException.quote(text, from, until)
              + (ofLat ? " is not N or S" : " is not E or W"));
    }
    return (named & (SOUTH | WEST)) == 0 ? 1 : -1;
  }
}
