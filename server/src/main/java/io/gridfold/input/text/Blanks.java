package io.gridfold.input.text;

/** The spaces, tabs and no-break spaces that may stand around a cell's text. */
public final class Blanks {
  private Blanks() {}

  /** Where the text begins. */
  public static int skip(char[] text, int from, int until) {
    int at = from;
    while (at < until && isBlank(text[at])) {
      at++;
    }
    return at;
  }

  /** Where it ends. */
  public static int drop(char[] text, int from, int until) {
    int at = until;
    while (at > from && isBlank(text[at - 1])) {
      at--;
    }
    return at;
  }

  private static boolean isBlank(char c) {
    return c == ' ' || c == '\t' || c == '\u00a0';
  }
}
