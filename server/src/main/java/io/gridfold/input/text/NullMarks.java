package io.gridfold.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;

/** How databases, data frames and languages spell a null in CSV, which has none of its own. */
public final class NullMarks {
  private static final List<String> MARKS =
      List.of(
          ("\\N \\\\N NULL Null null (NULL) (null) <NULL> <null> [NULL] [null] \u1d3a\u1d41\u1d38\u1d38"
                  + " None none nil <nil> undefined missing NA <NA> N/A n/a #N/A #NA NaN nan -nan NaT"
                  + " . - ?")
              .split(" "));

  private static final char[][] CHARS =
      MARKS.stream().map(String::toCharArray).toArray(char[][]::new);
  private static final byte[][] BYTES =
      MARKS.stream().map(mark -> mark.getBytes(UTF_8)).toArray(byte[][]::new);
  private static final int MOST_BYTES =
      Arrays.stream(BYTES).mapToInt(mark -> mark.length).max().orElseThrow();

  private NullMarks() {}

  /** Blanks around a mark do not matter, and blanks alone are one. */
  public static boolean is(char[] text, int start, int end) {
    int from = Blanks.skip(text, start, end);
    int until = Blanks.drop(text, from, end);
    if (from < until && mayBe(until - from, text[until - 1])) {
      for (char[] mark : CHARS) {
        if (mark[0] == text[from] && Arrays.equals(mark, 0, mark.length, text, from, until)) {
          return true;
        }
      }
    }
    return from == until && start < end;
  }

  /** The same for UTF-8. */
  public static boolean is(byte[] text, int from, int until) {
    if (from == until || Times.isDigit((char) text[until - 1])) {
      return false;
    }
    if (text[from] <= ' ' || text[until - 1] <= ' ') {
      char[] chars = new String(text, from, until - from, UTF_8).toCharArray();
      return is(chars, 0, chars.length);
    }
    if (until - from <= MOST_BYTES) {
      for (byte[] mark : BYTES) {
        if (mark[0] == text[from] && Arrays.equals(mark, 0, mark.length, text, from, until)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Most sensors end in a digit, and no mark does. */
  private static boolean mayBe(int length, char last) {
    return !Times.isDigit(last) && length <= MOST_BYTES;
  }
}
