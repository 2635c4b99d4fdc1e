package io.gridfold.input.csv;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.InputLimits;
import io.gridfold.reading.Tag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Finds an option that misspells where a tag is. Input may lack a tag and have unread names, so
 * that shows only if the name is one slip from the wanted one, and holds a value of the tag.
 */
public final class MisspeltTags {
  private static final Pattern INNER_LETTER = Pattern.compile("(?<=[A-Za-z])[a-z](?=[a-z])");

  private MisspeltTags() {}

  /** By column, the tag that has none, and whose name that unread column nearly has. */
  static Map<Integer, Field> inColumns(CsvLayout layout, InputOptions options) {
    List<String> columns = options.columns;
    if (columns == null || options.tags().isEmpty()) {
      return Map.of();
    }
    var near = new HashMap<Integer, Field>();
    for (int at = 0; at < options.tags().list().size(); at++) {
      Tag tag = options.tags().list().get(at);
      for (int column = 0; column < columns.size(); column++) {
        if (layout.column(Field.ofTag(at)) < 0
            && layout.fields()[column] == 0
            && isNear(tag, tag.key(), columns.get(column))) {
          near.put(column, Field.ofTag(at));
        }
      }
    }
    return near;
  }

  static String faultOfColumn(String column, String tag) {
    return "columns= has %s where the row seems to have its %s; correct that name, or leave it blank"
        .formatted(quote(column), tag);
  }

  /**
   * Whether they differ by at most one letter that is added, dropped, changed or swapped. Most
   * numbers may be angles, so the slips that make other words, as cog and sog or dir and wdir, do
   * not count for those.
   */
  public static boolean isNear(Tag tag, String wanted, String found) {
    String one = lettersAndDigits(wanted);
    String other = lettersAndDigits(found);
    int shorter = Math.min(one.length(), other.length());
    int start = 0;
    while (start < shorter && one.charAt(start) == other.charAt(start)) {
      start++;
    }
    int end = 0;
    while (start + end < shorter
        && one.charAt(one.length() - 1 - end) == other.charAt(other.length() - 1 - end)) {
      end++;
    }
    String was = one.substring(start, one.length() - end);
    String is = other.substring(start, other.length() - end);
    boolean swapped = was.length() == 2 && was.contentEquals(new StringBuilder(is).reverse());
    if (tag.isAngle() && !swapped && !one.equals(other)) {
      return lacksInnerLetter(wanted, found) || lacksInnerLetter(found, wanted);
    }
    return shorter > 1
        && (was + is).chars().allMatch(Character::isLetter)
        && (swapped || Math.max(was.length(), is.length()) <= 1);
  }

  private static boolean lacksInnerLetter(String shorter, String longer) {
    return longer.length() == shorter.length() + 1
        && INNER_LETTER
            .matcher(longer)
            .results()
            .anyMatch(letter ->
                shorter.equalsIgnoreCase(
                    longer.substring(0, letter.start()) + longer.substring(letter.end())));
  }

  private static String lettersAndDigits(String name) {
    var kept = new StringBuilder();
    name.chars()
        .limit(InputLimits.MAX_JSON_NAME_BYTES)
        .filter(Character::isLetterOrDigit)
        .map(Character::toLowerCase)
        .forEach(kept::appendCodePoint);
    return kept.toString();
  }
}
