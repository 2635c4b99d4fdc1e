package io.gridfold.input.text;

import io.gridfold.reading.Tag;
import io.gridfold.reading.Tags;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads a dataset's tags from text. Any thread may use it. */
public final class TagReader {
  /** Stands for the choice of a text that has none. */
  public static final int BAD = -1;

  private static final long DEGREE_E7 = 10_000_000;
  private static final long TURN_E7 = Tag.DEGREES * DEGREE_E7;

  /** Taken for one mark, such a list would match nothing. And -1,0 may be one number or two. */
  private static final Pattern OTHER_LIST = Pattern.compile("[,;]|\\d\\s++-?\\d");

  public final Tags tags;

  /** For each tag, its names. */
  private final char[][][] names;

  /** The marks that {@code unknown=} gives, as text and as angles. */
  private final char[][] unknown;

  private final long[] unknownE7;

  public TagReader(Tags tags, String marks) {
    if (OTHER_LIST.matcher(marks).find()) {
      throw new BadInputException(
          "unknown must have a bar between its marks, as in 360|511, and a point in a decimal, but is "
              + BadInputException.quote(marks));
    }
    this.tags = tags;
    unknown =
        Stream.of(marks.split("\\|", -1))
            .map(mark -> mark.strip().toCharArray())
            .toArray(char[][]::new);
    unknownE7 =
        Stream.of(unknown)
            .mapToLong(mark -> number(mark, 0, mark.length, Decimals.DEGREE_SCALE))
            .toArray();
    names = new char[tags.list().size()][][];
    Arrays.setAll(
        names,
        tag ->
            tags.list().get(tag).names().stream().map(String::toCharArray).toArray(char[][]::new));
  }

  /** The {@link Tag}'s choice for text that has no blanks around it, or {@link #BAD}. */
  public int choice(int tag, char[] text, int from, int until) {
    if (from == until) {
      return Tag.NULL;
    }
    char[][] listed = names[tag];
    for (int at = 0; at < listed.length; at++) {
      if (Arrays.equals(listed[at], 0, listed[at].length, text, from, until)) {
        return 1 + at;
      }
    }
    for (char[] mark : unknown) {
      if (Arrays.equals(mark, 0, mark.length, text, from, until)) {
        return Tag.NULL;
      }
    }
    return listed.length == 0
        ? angle(text, from, until)
        : truth(listed, new String(text, from, until - from));
  }

  /** Spreadsheets and data frames each save a boolean in their own letter case. */
  private static int truth(char[][] listed, String text) {
    if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
      for (int at = 0; at < listed.length; at++) {
        if (text.equalsIgnoreCase(new String(listed[at]))) {
          return 1 + at;
        }
      }
    }
    return BAD;
  }

  private int angle(char[] text, int from, int until) {
    int whole = wholeDegrees(text, from, until);
    long degreesE7 =
        whole >= 0 ? whole * DEGREE_E7 : number(text, from, until, Decimals.DEGREE_SCALE);
    for (long markE7 : unknownE7) {
      if (degreesE7 != Decimals.NOT_A_NUMBER && degreesE7 == markE7) {
        return Tag.NULL;
      }
    }
    if (degreesE7 == Decimals.NOT_A_NUMBER || degreesE7 < 0 || degreesE7 > TURN_E7) {
      return BAD;
    }
    return 1 + (whole >= 0 ? whole : (int) number(text, from, until, 0)) % Tag.DEGREES;
  }

  /** Negative unless the text is up to three digits, as nearly every angle is. */
  private static int wholeDegrees(char[] text, int from, int until) {
    int degrees = until - from > 3 ? -1 : 0;
    for (int at = from; at < until && degrees >= 0; at++) {
      degrees = Times.isDigit(text[at]) ? 10 * degrees + text[at] - '0' : -1;
    }
    return degrees;
  }

  private static long number(char[] text, int from, int until, int scale) {
    return Decimals.scanEither(text, from, until, '.', scale, false);
  }

  /** As {@link #choice}, but a text that has none throws {@link BadInputException}. */
  public int require(int tag, char[] text, int from, int until) {
    int choice = choice(tag, text, from, until);
    if (choice == BAD) {
      Tag declared = tags.list().get(tag);
      throw new BadInputException(
          declared.key()
              + " "
              + BadInputException.quote(text, from, until)
              + (declared.isAngle()
                  ? " is not an angle from 0 to 360"
                  : " is not among the names that the dataset has declared for it")
              + "; if it means that there is none, name it with unknown=");
    }
    return choice;
  }
}
