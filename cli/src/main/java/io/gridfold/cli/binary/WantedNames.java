package io.gridfold.cli.binary;

import static io.gridfold.input.text.BadInputException.printable;
import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.input.row.ColumnNames;
import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the names that the options read in a schema. Immutable. */
final class WantedNames {
  private static final int SHOWN_CHARS = 300;

  private final InputOptions options;
  private final ColumnNames names;

  WantedNames(InputOptions options) {
    this.options = options;
    names = options.names;
  }

  /** Throws {@link BadInputException} unless a record of this shape can have each needed field. */
  void requireIn(Shape record) {
    options.further.forEach(own -> new WantedNames(own).requireIn(record));
    List<Shape> rows = rowsOf(record);
    if (rows.isEmpty()) {
      throw new BadInputException(
          "rows= must name a repeated field or an array, and "
              + quote(String.valueOf(options.rows))
              + " is neither");
    }
    int held = held(record, rows);
    int lacking = options.missingBeside(held);
    if (lacking != 0) {
      int parts = Field.first(lacking).parts() & names.givenFields() & ~held;
      throw Objects.requireNonNull(lack(rows, Field.first(parts == 0 ? lacking : parts)));
    }
  }

  /** Why no row of a record of this shape can have the first dataset's value, if so. */
  @Nullable String lackOfValue(Shape record) {
    try {
      return lack(rowsOf(record), Field.VALUE) instanceof BadInputException e ? e.reason() : null;
    } catch (BadInputException noRows) {
      return noRows.reason();
    }
  }

  /** Whether the shape itself names that value. A map's keys and an array's length may be any. */
  boolean hasValueField(Shape record) {
    if (lackOfValue(record) != null) {
      return false;
    }
    List<Shape> rows = rowsOf(record);
    return names.isGiven(Field.VALUE)
        ? keysOf(names.wanted(Field.VALUE)).stream().noneMatch(WantedNames::isIndex)
            && !follow(rows, names.wanted(Field.VALUE)).contains(Shape.ANYTHING)
        : hasMemberFor(rows, Field.VALUE);
  }

  boolean hasAllButValue(Shape record) {
    try {
      return (options.missingBeside(held(record, rowsOf(record))) & ~Field.OWN) == 0;
    } catch (BadInputException noRows) {
      return false;
    }
  }

  private List<Shape> rowsOf(Shape record) {
    return options.rows == null
        ? Stream.concat(Stream.of(record), record.elements()).toList()
        : follow(List.of(record), options.rows).stream().flatMap(Shape::elements).toList();
  }

  /** The mask of the fields that its rows can have. */
  private int held(Shape record, List<Shape> rows) {
    int held = 0;
    for (Field field : Field.ALL) {
      // Rows may share any key of the record around them but the value.
      boolean isShared = field != Field.VALUE && lack(List.of(record), field) == null;
      held |= isShared || lack(rows, field) == null ? field.bit() : 0;
    }
    return held;
  }

  private boolean hasMemberFor(List<Shape> rows, Field field) {
    return members(rows)
        .anyMatch(member -> (names.match(member.getKey()).fields() & field.bit()) != 0);
  }

  /** Why none of some records can hold a field, if so. */
  private @Nullable BadInputException lack(List<Shape> rows, Field field) {
    if (!names.isGiven(field)) {
      return rows.stream().anyMatch(Shape::hasAnyKey) || hasMemberFor(rows, field)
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
    for (String key : keysOf(path)) {
      if (at.stream().anyMatch(Shape::hasAnyKey)) {
        return List.of(Shape.ANYTHING);
      }
      List<Shape> next =
          isIndex(key)
              ? at.stream().flatMap(shape -> shape.element(key)).toList()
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

  private static List<String> keysOf(String path) {
    return List.of(path.strip().split("\\.", -1));
  }

  private static boolean isIndex(String key) {
    return key.matches("[0-9]+");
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
