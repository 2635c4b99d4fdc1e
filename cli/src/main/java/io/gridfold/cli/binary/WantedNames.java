package io.gridfold.cli.binary;

import static io.gridfold.input.text.BadInputException.printable;
import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.input.row.ColumnNames;
import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Missing;
import io.gridfold.input.text.BadInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names in a schema that the options could read. Most of a real record's are not. Immutable.
 */
final class WantedNames {
  private static final int SHOWN_CHARS = 300;

  private final InputOptions options;
  private final ColumnNames names;

  /** Each given path in lower case, between dots. */
  private final List<String> paths = new ArrayList<>();

  WantedNames(InputOptions options) {
    this.options = options;
    names = options.names;
    for (InputOptions own : options.all()) {
      Field.ALL.stream()
          .filter(own.names::isGiven)
          .forEach(one -> paths.add(dotted(own.names.wanted(one))));
    }
    if (options.rows != null) {
      paths.add(dotted(options.rows));
    }
  }

  /** Whether a member of this name may be read, at whatever depth. */
  boolean has(String name) {
    String step = dotted(name);
    return options.all().stream().anyMatch(own -> own.names.match(name).fields() != 0)
        || paths.stream().anyMatch(path -> path.contains(step));
  }

  /** Whether a member of this name may be the one that holds a field. */
  boolean mayHold(String name, Field field) {
    return (names.match(name).fields() & field.bit()) != 0
        || (names.isGiven(field) && dotted(names.wanted(field)).endsWith(dotted(name)));
  }

  boolean takesZeros() {
    return options.missing == Missing.ZERO;
  }

  private static String dotted(String path) {
    return "." + path.toLowerCase(Locale.ROOT) + ".";
  }

  /** Throws {@link BadInputException} unless a record of this shape can have each named field. */
  void requireIn(Shape record) {
    options.further.forEach(own -> new WantedNames(own).requireIn(record));
    List<Shape> rows =
        options.rows == null
            ? Stream.concat(Stream.of(record), record.elements()).toList()
            : follow(List.of(record), options.rows).stream().flatMap(Shape::elements).toList();
    if (rows.isEmpty()) {
      throw new BadInputException(
          "rows= must name a repeated field or an array, and "
              + quote(String.valueOf(options.rows))
              + " is neither");
    }
    int held = 0;
    for (Field field : Field.ALL) {
      // Rows may share any key of the record around them but the value.
      boolean isShared = field != Field.VALUE && lack(List.of(record), field) == null;
      held |= isShared || lack(rows, field) == null ? field.bit() : 0;
    }
    int lacking = options.missingBeside(held) | (names.givenFields() & Field.TAGS & ~held);
    if (lacking != 0) {
      int parts = Field.first(lacking).parts() & names.givenFields() & ~held;
      throw Objects.requireNonNull(lack(rows, Field.first(parts == 0 ? lacking : parts)));
    }
  }

  /** Why none of some records can hold a field, if so. */
  private @Nullable BadInputException lack(List<Shape> rows, Field field) {
    if (!names.isGiven(field)) {
      return rows.stream().anyMatch(Shape::hasAnyKey)
              || members(rows).anyMatch(member -> mayHold(member.getKey(), field))
          ? null
          : new BadInputException(
              field.tag() < 0 ? names.missing(field, "field") + there(rows) : "no such tag");
    }
    try {
      var _ = follow(rows, names.wanted(field));
      return null;
    } catch (BadInputException e) {
      return e;
    }
  }

  /** What lies at the end of a path. Inside a map, anything may. */
  private static List<Shape> follow(List<Shape> start, String path) {
    List<Shape> at = start;
    for (String key : path.strip().split("\\.", -1)) {
      if (at.stream().anyMatch(Shape::hasAnyKey)) {
        return List.of(Shape.ANYTHING);
      }
      List<Shape> next =
          key.matches("[0-9]+")
              ? at.stream().flatMap(Shape::elements).toList()
              : members(at)
                  .filter(member -> member.getKey().equalsIgnoreCase(key))
                  .map(Map.Entry::getValue)
                  .distinct()
                  .toList();
      if (next.isEmpty()) {
        throw new BadInputException(
            "the schema has no field "
                + quote(key)
                + (key.equals(path) ? "" : " for the path " + quote(path))
                + there(at));
      }
      at = next;
    }
    return at;
  }

  private static String there(List<Shape> shapes) {
    String all =
        members(shapes).map(Map.Entry::getKey).distinct().collect(Collectors.joining(", "));
    if (!all.isEmpty()) {
      return ". The fields there are " + printable(all, SHOWN_CHARS);
    }
    return shapes.stream().flatMap(Shape::elements).findAny().isPresent()
        ? ". A list is there: give its name as rows=NAME, or an element's number in the path"
        : "";
  }

  private static Stream<Map.Entry<String, Shape>> members(List<Shape> shapes) {
    return shapes.stream().flatMap(Shape::members);
  }
}
