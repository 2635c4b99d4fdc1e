package io.gridfold.input.row;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Decimals;
import io.gridfold.input.text.InputLimits;
import io.gridfold.input.text.Precision;
import io.gridfold.input.text.TagReader;
import io.gridfold.reading.Tag;
import io.gridfold.reading.Tags;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How to read an input: the parameters of a write, checked. Immutable. */
public final class InputOptions {
  /** Begins each parameter that names the column of a tag. */
  public static final String TAG_PREFIX = "tag.";

  /** Stands for all of those in a list of parameters. */
  public static final String ANY_TAG = TAG_PREFIX + "NAME";

  /** Every parameter's name. */
  public static final List<String> PARAMETERS =
      List.of(
          "sensor",
          "time",
          "lat",
          "lon",
          "value",
          "position",
          "position_order",
          "hemispheres",
          "constant",
          "columns",
          "rows",
          "time_unit",
          "precision",
          "tz",
          "time_format",
          "decimal",
          "quotes",
          "skip",
          "exponents",
          ANY_TAG,
          "unknown",
          "on_error");

  /** The parameters that a format would have to pass over, so that it refuses them. */
  private static final Map<InputFormat, List<String>> UNSUITED =
      Map.of(
          InputFormat.CSV, List.of("rows", "precision"),
          InputFormat.NDJSON, List.of("precision", "quotes", "skip"),
          InputFormat.JSON, List.of("precision", "quotes", "skip"),
          InputFormat.PARQUET, List.of("columns", "rows", "precision", "quotes", "skip"),
          InputFormat.GEOJSON,
              List.of(
                  "lat", "lon", "position", "hemispheres", "rows", "precision", "quotes", "skip"),
          InputFormat.LINE,
              List.of(
                  "time",
                  "position",
                  "rows",
                  "time_unit",
                  "tz",
                  "time_format",
                  "decimal",
                  "quotes",
                  "skip"));

  public static final InputOptions DEFAULTS =
      new InputOptions(Map.of(), Tags.NONE, false, "", true, false);

  public static final String CONSTANT_AND_VALUE =
      "constant= is for input with no value, and this has one; leave constant= out";

  public final ColumnNames names;
  public final TimeReader times;
  public final TagReader tagReader;
  public final @Nullable List<String> columns;
  public final @Nullable Long constantE6;
  public final char decimalMark;
  public final @Nullable String rows;
  public final Precision precision;
  public final int skippedLines;

  /** False for {@code quotes=none}. */
  public final boolean hasQuotes;

  /** True for {@code quotes=rfc4180}. */
  public final boolean trustsQuotes;

  /** Whether {@code columns=} ends in three dots. */
  public final boolean takesFurtherCells;

  /** Whether a cluster has held these sensors, so that each is meant however it looks. */
  public final boolean stored;

  /** Whether a sensor such as 3.52094E+14 is bad. */
  final boolean checksSensors;

  /** Whether unread cells may hold the hemispheres. */
  public final boolean checksHemispheres;

  final boolean hasPositionOrder;
  final boolean lonComesFirst;

  /** In line protocol, a field of this name holds the value. */
  public final String dataset;

  /** Off only in tests, which compare what {@link PlainRow} reads with the general way. */
  final boolean readsPlainRows;

  /**
   * Whether {@link InputLimits#MAX_SKIPPED_ROWS} and {@link InputLimits#MAX_BROKEN_LINES} apply.
   */
  final boolean limitsSkipping;

  private final boolean skipsBadRows;
  private final int neededFields;
  private final Map<String, String> parameters;

  /** Throws {@link BadInputException} for a parameter that is unknown or wrong. */
  public static InputOptions of(Map<String, String> parameters) {
    return of(parameters, Tags.NONE);
  }

  /** The same for a dataset with tags. */
  public static InputOptions of(Map<String, String> parameters, Tags tags) {
    return of(parameters, tags, false);
  }

  private static InputOptions of(
      Map<String, String> parameters, Tags tags, boolean limitsSkipping) {
    return parameters.isEmpty() && tags.isEmpty()
        ? DEFAULTS
        : new InputOptions(parameters, tags, limitsSkipping, "", true, false);
  }

  /** As {@link #of}, for a request to a node, whose cores other clients need too. */
  public static InputOptions ofRequest(Map<String, String> parameters, Tags tags) {
    return of(parameters, tags, true);
  }

  /** These options, for input that goes to a dataset. */
  public InputOptions forDataset(String name) {
    return new InputOptions(parameters, tags(), limitsSkipping, name, readsPlainRows, stored);
  }

  /** These options, for {@code StoredReadings}. */
  public InputOptions forStoredReadings() {
    return new InputOptions(parameters, tags(), limitsSkipping, dataset, readsPlainRows, true);
  }

  /** These options, for reading an export's five fields whatever its tags hold. */
  public InputOptions forFieldsOnly(InputFormat format) {
    var others = new HashMap<>(parameters);
    others.keySet().removeIf(name -> name.startsWith(TAG_PREFIX));
    if (format != InputFormat.GEOJSON) {
      others.putIfAbsent("hemispheres", "none");
    }
    return new InputOptions(others, Tags.NONE, limitsSkipping, dataset, readsPlainRows, true);
  }

  /** Those of an export's tags that would be stored neither as a tag nor as a field. */
  public List<String> unread(List<String> exportedTags) {
    return exportedTags.stream().filter(name -> names.match(name).named() == 0).toList();
  }

  /** The place of the tag that a column with this text would give a value, or else -1. */
  public int tagFilledBy(String column, String text) {
    int fields = names.match(column).fields() & Field.TAGS;
    int tag = fields == 0 ? -1 : Field.first(fields).tag();
    return tag < 0 || tagReader.choice(tag, text.toCharArray(), 0, text.length()) == Tag.NULL
        ? -1
        : tag;
  }

  /** These options and one more, to see what any good row would then give. */
  public InputOptions skippingWith(String name, String value) {
    var more = new HashMap<>(parameters);
    more.putAll(Map.of(name, value, "on_error", "skip"));
    return new InputOptions(more, tags(), limitsSkipping, dataset, readsPlainRows, stored);
  }

  /** Whether a column of this name would hold a tag. */
  public boolean namesTag(String column) {
    return (names.match(column).fields() & Field.TAGS) != 0;
  }

  public InputOptions withoutPlainRows() {
    return new InputOptions(parameters, tags(), limitsSkipping, dataset, false, stored);
  }

  private InputOptions(
      Map<String, String> parameters,
      Tags tags,
      boolean limitsSkipping,
      String dataset,
      boolean plainRows,
      boolean stored) {
    this.parameters = Map.copyOf(parameters);
    this.dataset = dataset;
    this.stored = stored;
    readsPlainRows = plainRows;
    this.limitsSkipping = limitsSkipping;
    parameters.forEach(InputOptions::check);
    names = ColumnNames.of(parameters, tags);
    tagReader = new TagReader(tags, parameters.getOrDefault("unknown", ""));
    rows = parameters.get("rows");
    precision = Precision.of(parameters.get("precision"));
    boolean exact = "exact".equals(choice(parameters, "exponents", "check", "exact"));
    checksSensors = !exact && !stored;
    checksHemispheres = !parameters.containsKey("hemispheres");
    String order = choice(parameters, "position_order", "lat,lon", "lon,lat");
    hasPositionOrder = order != null;
    lonComesFirst = "lon,lat".equals(order);
    if (hasPositionOrder && !names.isGiven(Field.POSITION)) {
      throw new BadInputException("position_order= needs position=NAME");
    }
    times =
        new TimeReader(
            parameters.get("time_unit"),
            parameters.get("tz"),
            parameters.get("time_format"),
            exact);
    String listed = parameters.get("columns");
    takesFurtherCells = listed != null && listed.endsWith(",...");
    List<String> all = listed == null ? null : List.of(listed.split(",", -1));
    columns = all != null && takesFurtherCells ? all.subList(0, all.size() - 1) : all;
    String quotes = choice(parameters, "quotes", "rfc4180", "none");
    hasQuotes = !"none".equals(quotes);
    trustsQuotes = "rfc4180".equals(quotes);
    skippedLines = parameters.get("skip") instanceof String count ? skippedLines(count) : 0;
    String constant = parameters.get("constant");
    constantE6 = constant == null ? null : constant(constant);
    if (constant != null && names.isGiven(Field.VALUE)) {
      throw new BadInputException("give value= or constant=, not both");
    }
    String decimal = choice(parameters, "decimal", "point", "comma");
    decimalMark = decimal == null ? NumberReader.NO_MARK : decimal.equals("point") ? '.' : ',';
    skipsBadRows = "skip".equals(choice(parameters, "on_error", "fail", "skip"));
    neededFields =
        Field.SENSOR.bit()
            | Field.TIME.bit()
            | (names.isGiven(Field.POSITION)
                ? Field.POSITION.bit()
                : Field.LAT.bit() | Field.LON.bit())
            | (names.isGiven(Field.NORTH_SOUTH) ? Field.HEMISPHERES : 0)
            | (constant == null ? Field.VALUE.bit() : 0);
  }

  public Tags tags() {
    return tagReader.tags;
  }

  /** A parameter as {@link #PARAMETERS} would list it. */
  public static String listedAs(String name) {
    return name.startsWith(TAG_PREFIX) ? ANY_TAG : name;
  }

  /** Whether {@code on_error=skip} was given. */
  public boolean skipsBadRows() {
    return skipsBadRows;
  }

  public boolean expectsUsualHeader() {
    return columns == null && skippedLines == 0 && constantE6 == null && names.givenFields() == 0;
  }

  /** The fields that each row must supply. */
  public int neededFields() {
    return neededFields;
  }

  boolean suit(InputFormat format) {
    return unsuited(format) == null;
  }

  /** Throws {@link BadInputException} unless each of the options applies to the format. */
  public void requireSuit(InputFormat format) {
    if (unsuited(format) instanceof String name) {
      throw new BadInputException(
          name
              + "= does not apply to input in the format "
              + format.name().toLowerCase(Locale.ROOT)
              + switch (name) {
                case "precision" -> "; give time_unit= in its place";
                case "time_unit" -> "; give precision= in its place";
                default -> "";
              });
    }
  }

  private @Nullable String unsuited(InputFormat format) {
    if (!parameters.isEmpty()) {
      for (String name : UNSUITED.getOrDefault(format, List.of())) {
        if (parameters.containsKey(name)) {
          return name;
        }
      }
    }
    return null;
  }

  /** A misspelt option that was passed over would be a silent misread. */
  private static void check(String name, String value) {
    if (!PARAMETERS.contains(listedAs(name))) {
      throw new BadInputException(
          "unknown parameter " + quote(name) + "; a write takes " + String.join(", ", PARAMETERS));
    }
    if (value.isBlank()) {
      throw new BadInputException(name + "= is empty");
    }
  }

  private static int skippedLines(String text) {
    if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) >= InputLimits.MAX_TOP_LINES) {
      throw new BadInputException(
          "skip must be a number of lines from 0 to "
              + (InputLimits.MAX_TOP_LINES - 1)
              + ", not "
              + quote(text));
    }
    return Integer.parseInt(text);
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
