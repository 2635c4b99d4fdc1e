package io.gridfold.input;

import static io.gridfold.input.BadInputException.quote;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How to read an input: the parameters of a write, checked. Immutable. */
public final class InputOptions {
  /** Every parameter's name. */
  public static final List<String> PARAMETERS =
      List.of(
          "sensor",
          "time",
          "lat",
          "lon",
          "value",
          "constant",
          "columns",
          "time_unit",
          "tz",
          "time_format",
          "decimal",
          "on_error");

  public static final InputOptions DEFAULTS = new InputOptions(Map.of(), false);

  static final String CONSTANT_AND_VALUE =
      "constant= is for input with no value, and this has one; leave constant= out";

  final ColumnNames names;
  final TimeReader times;
  final @Nullable List<String> columns;
  final @Nullable Long constantE6;
  final char decimalMark;

  /** Whether {@link Input#MAX_SKIPPED_ROWS} and {@link Input#MAX_BROKEN_LINES} apply. */
  final boolean limitsSkipping;

  private final boolean skipsBadRows;

  /** Throws {@link BadInputException} for a parameter that is unknown or wrong. */
  public static InputOptions of(Map<String, String> parameters) {
    return parameters.isEmpty() ? DEFAULTS : new InputOptions(parameters, false);
  }

  /** As {@link #of}, for a request to a node, whose cores other clients need too. */
  public static InputOptions ofRequest(Map<String, String> parameters) {
    return parameters.isEmpty() ? DEFAULTS : new InputOptions(parameters, true);
  }

  private InputOptions(Map<String, String> parameters, boolean limitsSkipping) {
    this.limitsSkipping = limitsSkipping;
    parameters.forEach(InputOptions::check);
    var given = new EnumMap<Field, String>(Field.class);
    for (Field field : Field.ALL) {
      String name = parameters.get(field.key);
      if (name != null) {
        given.put(field, name);
      }
    }
    names = given.isEmpty() ? ColumnNames.USUAL : new ColumnNames(given);
    times =
        new TimeReader(
            parameters.get("time_unit"), parameters.get("tz"), parameters.get("time_format"));
    String listed = parameters.get("columns");
    columns = listed == null ? null : List.of(listed.split(",", -1));
    String constant = parameters.get("constant");
    constantE6 = constant == null ? null : constant(constant);
    if (constant != null && given.containsKey(Field.VALUE)) {
      throw new BadInputException("give value= or constant=, not both");
    }
    String decimal = choice(parameters, "decimal", "point", "comma");
    decimalMark = decimal == null ? NumberReader.NO_MARK : decimal.equals("point") ? '.' : ',';
    skipsBadRows = "skip".equals(choice(parameters, "on_error", "fail", "skip"));
  }

  /** Whether {@code on_error=skip} was given. */
  public boolean skipsBadRows() {
    return skipsBadRows;
  }

  boolean expectsUsualHeader() {
    return columns == null && constantE6 == null && names.equals(ColumnNames.USUAL);
  }

  /** The fields that each row must supply. */
  int neededFields() {
    int all = (1 << Field.ALL.size()) - 1;
    return constantE6 == null ? all : all & ~Field.VALUE.bit();
  }

  /** A misspelt option that was passed over would be a silent misread. */
  private static void check(String name, String value) {
    if (!PARAMETERS.contains(name)) {
      throw new BadInputException(
          "unknown parameter " + quote(name) + "; a write takes " + String.join(", ", PARAMETERS));
    }
    if (value.isBlank()) {
      throw new BadInputException(name + "= is empty");
    }
  }

  private static long constant(String text) {
    try {
      return Decimals.parse(text, Decimals.VALUE_SCALE);
    } catch (BadInputException e) {
      throw new BadInputException("constant " + e.getMessage());
    }
  }

  private static @Nullable String choice(
      Map<String, String> parameters, String name, String one, String other) {
    String value = parameters.get(name);
    if (value != null && !value.equals(one) && !value.equals(other)) {
      throw new BadInputException(
          name + " must be " + one + " or " + other + ", not " + quote(value));
    }
    return value;
  }
}
