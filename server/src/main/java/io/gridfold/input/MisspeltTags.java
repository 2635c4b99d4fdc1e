package io.gridfold.input;

import static io.gridfold.input.BadInputException.quote;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.reading.Tag;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds an option that misspells where a tag is. Input may lack a tag and have unread names, so
 * that shows only if the name is one slip from the wanted one, and holds a value of the tag.
 */
public final class MisspeltTags {
  /** So much of a request is searched for keys. */
  public static final int HEAD_BYTES = 16_384;

  private static final int MOST_TRIED_KEYS = 4;
  private static final Pattern INNER_LETTER = Pattern.compile("(?<=[A-Za-z])[a-z](?=[a-z])");

  /** In JSON or line protocol. */
  private static final Pattern KEY =
      Pattern.compile("\"([^\"\n]{1,256}+)\"\\s*+:|[, ]((?:\\\\.|[^\\s\",=]){1,256}+)=");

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
   * Throws {@link BadInputException} if a key that no reading has is a slip for one at the start.
   */
  public static void refuseKeys(
      InputFormat format, InputOptions options, NamedTags named, byte[] head) {
    List<String> keys =
        KEY.matcher(new String(head, UTF_8))
            .results()
            .map(key -> key.group(1) != null ? key.group(1) : key.group(2).replace("\\ ", " "))
            .distinct()
            .toList();
    for (int fields = named.unfound(); fields != 0; fields &= fields - 1) {
      Field field = Field.first(fields);
      Tag tag = options.tags().list().get(field.tag());
      String wanted = options.names.wanted(field);
      String option = InputOptions.TAG_PREFIX + tag.key();
      keys.stream()
          .flatMap(key -> corrections(tag, wanted, key))
          .filter(path -> options.names.match(path).fields() == 0)
          .distinct()
          .limit(MOST_TRIED_KEYS)
          .filter(path -> fills(field.tag(), format, options.skippingWith(option, path), head))
          .findFirst()
          .ifPresent(path -> {
            throw new BadInputException(
                "no reading has the key %s; give %s=%s, or send that key as null if it is meant"
                    .formatted(quote(wanted), option, BadInputException.printable(path, 256)));
          });
    }
  }

  /** The wanted path, with a key in place of one that is near it. */
  private static Stream<String> corrections(Tag tag, String wanted, String key) {
    List<String> steps =
        key.contains(".") ? List.of(wanted) : List.of(wanted.split("\\.", Input.MAX_JSON_DEPTH));
    return IntStream.range(0, steps.size())
        .filter(at -> isNear(tag, steps.get(at), key))
        .mapToObj(at -> {
          var path = new ArrayList<>(steps);
          path.set(at, key);
          return String.join(".", path);
        });
  }

  private static boolean fills(int tag, InputFormat format, InputOptions options, byte[] head) {
    var filled = new boolean[1];
    try {
      Input.stream(
          format,
          options,
          new ByteArrayInputStream(head),
          () -> StoredReadings.CLOCK_MILLIS,
          1,
          one ->
              filled[0] |=
                  one.rows().size() > 0
                      && options.tags().choice(one.rows().tag(0), tag) != Tag.NULL);
    } catch (BadInputException | IOException _) {
      // These bytes may end anywhere.
    }
    return filled[0];
  }

  /**
   * Whether they differ by at most one letter that is added, dropped, changed or swapped. Most
   * numbers may be angles, so the slips that make other words, as cog and sog or dir and wdir, do
   * not count for those.
   */
  private static boolean isNear(Tag tag, String wanted, String found) {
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
        .limit(Input.MAX_JSON_NAME_BYTES)
        .filter(Character::isLetterOrDigit)
        .map(Character::toLowerCase)
        .forEach(kept::appendCodePoint);
    return kept.toString();
  }
}
