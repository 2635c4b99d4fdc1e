package io.gridfold.input.row;

import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Times;
import io.gridfold.input.text.WhereText;
import io.gridfold.reading.Tags;
import java.util.ArrayList;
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

  public static final ColumnNames USUAL = new ColumnNames(Map.of(), 0, Tags.NONE, "");

  /** Ends the name of a tag's column or key if the input may lack that. */
  private static final String MAY_LACK = "?";

  private final Map<Field, String> given;
  private final Map<String, Match> matches = new HashMap<>();

  private final List<Path> paths;
  private final Tags tags;
  private final int givenFields;
  private final int optionalTags;

  private ColumnNames(Map<Field, String> given, int optionalTags, Tags tags, String valueAlias) {
    this.tags = tags;
    this.given = given;
    this.optionalTags = optionalTags;
    givenFields = given.keySet().stream().mapToInt(Field::bit).sum();
    var dotted = new ArrayList<Path>();
    given.forEach((field, name) -> {
      // A column may well be called "Moving?".
      boolean optional = (optionalTags & field.bit()) != 0;
      for (String spelling : optional ? List.of(name, name + MAY_LACK) : List.of(name)) {
        matches.merge(fold(spelling), new Match(0, field.bit(), 0), Match::and);
        if (spelling.contains(".")) {
          dotted.add(new Path(field, new KeyPath(spelling)));
        }
      }
    });
    paths = List.copyOf(dotted);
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
    if (!valueAlias.isEmpty() && !isGiven(Field.VALUE)) {
      matches.putIfAbsent(fold(valueAlias), new Match(0, Field.VALUE.bit(), 0));
    }
  }

  /**
   * The names that a write's parameters give. With {@code missing=}, the dataset's own is as good
   * as "value". Without it, a key of that name is as likely an id.
   */
  static ColumnNames of(Map<String, String> parameters, Tags tags, String dataset) {
    var given = new EnumMap<Field, String>(Field.class);
    for (Field field : Field.ALL) {
      if (parameters.get(field.key) instanceof String name
          && (field.bit() & (Field.PARTS | Field.HEMISPHERES)) == 0) {
        given.put(field, name);
      }
    }
    int optionalTags = 0;
    for (var parameter : parameters.entrySet()) {
      if (parameter.getKey().startsWith(InputOptions.TAG_PREFIX)) {
        String key = parameter.getKey().substring(InputOptions.TAG_PREFIX.length());
        Field tag = Field.ofTag(WhereText.declared(tags, key));
        String name = parameter.getValue();
        boolean optional = name.length() > 1 && name.endsWith(MAY_LACK);
        given.put(tag, optional ? name.substring(0, name.length() - 1) : name);
        optionalTags |= optional ? tag.bit() : 0;
      }
    }
    for (Field whole : Field.JOINED) {
      putParts(given, given.getOrDefault(whole, ""), whole.parts());
    }
    if (parameters.get("hemispheres") instanceof String pair
        && !pair.equals("none")
        && !putParts(given, pair, Field.HEMISPHERES)) {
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
    return new ColumnNames(
        given,
        optionalTags,
        tags,
        parameters.containsKey("missing") && !parameters.containsKey("constant") ? dataset : "");
  }

  /** Says whether the text lists several names, and no more than there are such fields. */
  private static boolean putParts(Map<Field, String> given, String text, int fields) {
    List<String> names = List.of(text.split(",", -1));
    if (names.size() < 2
        || names.size() > Integer.bitCount(fields)
        || names.stream().anyMatch(String::isBlank)) {
      return false;
    }
    for (int at = 0, left = fields; at < names.size(); at++, left &= left - 1) {
      given.put(Field.first(left), names.get(at));
    }
    return true;
  }

  public boolean isGiven(Field field) {
    return given.containsKey(field);
  }

  /** The mask of the fields whose names the options give. */
  public int givenFields() {
    return givenFields;
  }

  /** The mask of the tags for which the options name a column or key that must be there. */
  int neededTags() {
    return givenFields & Field.TAGS & ~optionalTags;
  }

  /** Adds the sensor and the time to a mask that has all their parts. */
  int withJoined(int mask) {
    return (mask & Field.PARTS) == 0
        ? mask
        : mask | ifJoined(Field.SENSOR, mask) | ifJoined(Field.TIME, mask);
  }

  private int ifJoined(Field whole, int mask) {
    int parts = givenFields & whole.parts();
    return parts != 0 && (mask & parts) == parts ? whole.bit() : 0;
  }

  /** Whether the position's name is a place in an array, such as 5, so that rows may be arrays. */
  public boolean arePlaces() {
    String name = given.get(isGiven(Field.POSITION) ? Field.POSITION : Field.LAT);
    return name != null && Times.isDigit(name.charAt(0));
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

  /** Those of some fields that these names stand for, each with its name's text. */
  Map<Field, String> fieldsAmong(Map<String, String> texts, int fields) {
    var found = new EnumMap<Field, String>(Field.class);
    texts.forEach((name, text) -> {
      for (int mask = match(name).fields() & fields; mask != 0; mask &= mask - 1) {
        found.put(Field.first(mask), text);
      }
    });
    return found;
  }

  /** Says that nothing holds a field. The noun is "column", or a kind of key. */
  public String missing(Field field, String noun) {
    return "no "
        + noun
        + " is named "
        + BadInputException.quote(wanted(field))
        + ((givenFields & field.parts()) != 0 ? ", nor does each part name one" : "")
        + "; name the one that holds it with "
        + parameter(field)
        + "=NAME"
        + (field == Field.VALUE ? ", or give constant=1 if there is none" : "")
        + (field == Field.VALUE && !noun.equals("column") ? Missing.ADVICE : "")
        + (field.tag() < 0 ? "" : ", or end that name with a question mark if it may be missing");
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
