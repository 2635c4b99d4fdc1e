package io.gridfold.input.row;

import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.WhereText;
import io.gridfold.reading.Tags;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Which column or JSON key holds each field. Where several could, the best match does: a name given
 * in an option letter for letter, then a name in any letter case, then an alias. Immutable.
 */
public final class ColumnNames {
  /** The fields that one name stands for, as masks. */
  public record Match(int exact, int named, int aliased) {
    static final Match NONE = new Match(0, 0, 0);

    public int fields() {
      return exact | named | aliased;
    }

    /** Higher is better, and 0 is no match. */
    public int rank(Field field) {
      int bit = field.bit();
      return (exact & bit) != 0 ? 3 : (named & bit) != 0 ? 2 : (aliased & bit) != 0 ? 1 : 0;
    }

    Match without(int fields) {
      return new Match(exact & ~fields, named & ~fields, aliased & ~fields);
    }

    Match and(Match other) {
      return new Match(exact | other.exact, named | other.named, aliased | other.aliased);
    }
  }

  /** The way to the key that holds a field. */
  record Path(Field field, KeyPath keys) {}

  public static final ColumnNames USUAL = new ColumnNames(Map.of(), Tags.NONE);

  private final Map<Field, String> given;
  private final Map<String, Match> matches = new HashMap<>();

  private final List<Path> paths;
  private final Tags tags;

  private ColumnNames(Map<Field, String> given, Tags tags) {
    this.tags = tags;
    this.given = given;
    given.forEach(
        (field, name) -> matches.merge(fold(name), new Match(0, field.bit(), 0), Match::and));
    paths =
        given.entrySet().stream()
            .filter(name -> name.getValue().contains("."))
            .map(name -> new Path(name.getKey(), new KeyPath(name.getValue())))
            .toList();
    List<Field> usual =
        Field.STORED.stream()
            .filter(field -> !isGiven(field))
            .filter(field -> !isGiven(Field.POSITION) || (field != Field.LAT && field != Field.LON))
            .toList();
    usual.forEach(field -> matches.merge(field.key, new Match(0, field.bit(), 0), Match::and));
    for (int tag = 0; tag < tags.list().size(); tag++) {
      Field field = Field.ofTag(tag);
      if (!isGiven(field)) {
        matches.merge(fold(tags.list().get(tag).key()), new Match(0, field.bit(), 0), Match::and);
      }
    }
    for (Field field : usual) {
      field.aliases.forEach(alias -> matches.putIfAbsent(alias, new Match(0, 0, field.bit())));
    }
  }

  /** The names that a write's parameters give. */
  static ColumnNames of(Map<String, String> parameters, Tags tags) {
    var given = new EnumMap<Field, String>(Field.class);
    for (Field field : Field.ALL) {
      if (parameters.get(field.key) instanceof String name
          && (field.bit() & (Field.TIME_PARTS | Field.HEMISPHERES)) == 0) {
        given.put(field, name);
      }
    }
    parameters.forEach((parameter, name) -> {
      if (parameter.startsWith(InputOptions.TAG_PREFIX)) {
        String key = parameter.substring(InputOptions.TAG_PREFIX.length());
        given.put(Field.ofTag(WhereText.declared(tags, key)), name);
      }
    });
    putPair(given, given.getOrDefault(Field.TIME, ""), Field.DATE, Field.CLOCK);
    if (parameters.get("hemispheres") instanceof String pair
        && !pair.equals("none")
        && !putPair(given, pair, Field.NORTH_SOUTH, Field.EAST_WEST)) {
      throw new BadInputException(
          "hemispheres must be none, or two names such as ns,ew, not "
              + BadInputException.quote(pair));
    }
    if (given.getOrDefault(Field.LAT, "lat").equals(given.getOrDefault(Field.LON, "lon"))) {
      throw new BadInputException(
          "lat and lon would come from one column; give both lat= and lon=, or position= if it"
              + " holds both");
    }
    if (given.containsKey(Field.POSITION)
        && (given.containsKey(Field.LAT) || given.containsKey(Field.LON))) {
      throw new BadInputException("give position=, or lat= and lon=, not both");
    }
    return given.isEmpty() && tags.isEmpty() ? USUAL : new ColumnNames(given, tags);
  }

  /** Says whether the text is two names with a comma between them. */
  private static boolean putPair(Map<Field, String> given, String text, Field first, Field second) {
    String[] parts = text.split(",", -1);
    boolean pair = parts.length == 2 && !parts[0].isBlank() && !parts[1].isBlank();
    if (pair) {
      given.put(first, parts[0]);
      given.put(second, parts[1]);
    }
    return pair;
  }

  public boolean isGiven(Field field) {
    return given.containsKey(field);
  }

  /** The mask of the fields whose names the options give. */
  public int givenFields() {
    int fields = 0;
    for (Field field : given.keySet()) {
      fields |= field.bit();
    }
    return fields;
  }

  /** The name that is looked for, if the field is given or no tag. */
  public String wanted(Field field) {
    return given.getOrDefault(field, field.key);
  }

  /** What a message calls a field. */
  public String title(Field field) {
    return field.tag() < 0 ? field.key : tags.list().get(field.tag()).key();
  }

  private String parameter(Field field) {
    return (field.tag() < 0 ? "" : InputOptions.TAG_PREFIX) + title(field);
  }

  /** The given names that may be paths. */
  List<Path> paths() {
    return paths;
  }

  public Match match(String name) {
    Match match = matches.get(name);
    if (match == null) {
      match = matches.getOrDefault(fold(name), Match.NONE);
    }
    if (match.named() != 0 && !given.isEmpty()) {
      for (var entry : given.entrySet()) {
        if (entry.getValue().equals(name)) {
          match = match.and(new Match(entry.getKey().bit(), 0, 0));
        }
      }
    }
    return match;
  }

  /** As {@link #match}, for a line's first cell, which may start with {@code #}. */
  public Match matchFirst(String name) {
    Match match = match(name);
    return match.fields() == 0 && name.startsWith("#") ? match(name.replaceFirst("#+", "")) : match;
  }

  /** The mask of the fields that any of some cells names, by an option or as usual. */
  public int namedAmong(List<String> cells) {
    int fields = 0;
    for (String cell : cells) {
      fields |= matchFirst(cell).fields() | USUAL.matchFirst(cell).fields();
    }
    return fields & ~Field.TAGS;
  }

  /** Says that nothing holds a field. The noun is "column" or "key". */
  public String missing(Field field, String noun) {
    return "no "
        + noun
        + " is named "
        + BadInputException.quote(wanted(field))
        + (field == Field.TIME && isGiven(Field.DATE) ? ", nor does each part name one" : "")
        + "; name the one that holds it with "
        + parameter(field)
        + "=NAME"
        + (field == Field.VALUE ? ", or give constant=1 if there is none" : "");
  }

  public String repeated(Field field, String noun) {
    return "two "
        + noun
        + "s could hold the "
        + title(field)
        + "; rename one, or choose with "
        + parameter(field)
        + "=NAME";
  }

  private static String fold(String name) {
    // A title that a spreadsheet has wrapped goes by its words.
    String line =
        name.indexOf('\n') < 0 ? name : String.join(" ", name.lines().map(String::strip).toList());
    return line.replace('\u00a0', ' ').strip().toLowerCase(Locale.ROOT);
  }
}
