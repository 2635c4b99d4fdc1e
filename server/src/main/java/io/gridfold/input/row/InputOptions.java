package io.gridfold.input.row;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.input.export.ExportStart;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Decimals;
import io.gridfold.input.text.InputLimits;
import io.gridfold.input.text.Precision;
import io.gridfold.input.text.TagReader;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Tags;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
          "missing",
          "columns",
          "cells",
          "separator",
          "rows",
          "prefix",
          "date",
          "early_times",
          "time_unit",
          "precision",
          "tz",
          "time_format",
          "decimal",
          "quotes",
          "skip",
          "exponents",
          "nulls",
          ANY_TAG,
          "unknown",
          "drop_tags",
          "on_error");

  /** That of no column or key. */
  private static final String NO_NAME = "\0";

  /** How the writers of tables name the folder of the rows that have nothing in its column. */
  private static final List<String> FOLDER_NULLS =
      List.of("__HIVE_DEFAULT_PARTITION__", "__DEFAULT_PARTITION__", "NULL", "null", "None", "nan");

  private static final List<String> ONLY_FOR_CSV = List.of("quotes", "skip", "cells", "separator");

  /** The other parameters that a format would have to pass over, so that it refuses them. */
  private static final Map<InputFormat, List<String>> UNSUITED =
      Map.of(
          InputFormat.CSV, List.of("rows", "precision", "prefix"),
          InputFormat.NDJSON, List.of("precision"),
          InputFormat.JSON, List.of("precision", "prefix"),
          InputFormat.PARQUET, List.of("columns", "rows", "precision", "prefix"),
          InputFormat.GEOJSON,
              List.of("lat", "lon", "position", "hemispheres", "rows", "precision", "prefix"),
          InputFormat.LINE,
              List.of(
                  "time",
                  "position",
                  "rows",
                  "time_unit",
                  "tz",
                  "time_format",
                  "date",
                  "decimal",
                  "prefix"));

  public static final InputOptions DEFAULTS =
      new InputOptions(Map.of(), List.of(Destination.named("")), false, true, false, Map.of());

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

  /** What {@code cells=} says, or 0. */
  public final int cells;

  /** True for {@code separator=blank}. */
  public final boolean splitsAtBlanks;

  /** True for {@code prefix=skip}. */
  public final boolean skipsPrefixes;

  /** True for {@code quotes=backslash}. */
  public final boolean hasEscapes;

  /** Whether a sensor of CSV such as NULL is bad. */
  public final boolean checksNulls;

  /** Whether a number may give a time before 1980. */
  public final boolean allowsEarlyTimes;

  /** True for {@code drop_tags=true}. */
  public final boolean dropsTags;

  /** Whether the text of CSV may be in quotes. */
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

  /** A column, key or field of this name may hold the value. */
  public final String dataset;

  /** The dataset's, or null if this input would create it. */
  public final @Nullable Measurements measurements;

  public final Missing missing;

  /** The options of each dataset after the first of a list. Only their values and tags are read. */
  public final List<InputOptions> further;

  /** Whether its dataset is one of several. */
  final boolean isListed;

  /** Whether {@link PlainRow} may read rows. Tests compare that with the general way. */
  final boolean readsPlainRows;

  /**
   * Whether {@link InputLimits#MAX_SKIPPED_ROWS} and {@link InputLimits#MAX_BROKEN_LINES} apply.
   */
  final boolean limitsSkipping;

  private final boolean skipsBadRows;
  private final int neededFields;
  private final int neededKeys;
  private final Map<String, String> parameters;
  private final List<Destination> destinations;
  private final Map<String, String> folders;

  /** What the folders' names say of the fields for which a row has no column or key. */
  final Map<Field, String> fallbacks;

  final int fallbackFields;

  /** The mask of the fields that rows may share with their outer object. */
  final int sharedFields;

  /** Whether the user has named the value. A list's datasets otherwise take their own names. */
  final boolean namesValue;

  /** Throws {@link BadInputException} for a parameter that is unknown or wrong. */
  public static InputOptions of(Map<String, String> parameters) {
    return of(parameters, Tags.NONE);
  }

  /** The same for a dataset with tags. */
  public static InputOptions of(Map<String, String> parameters, Tags tags) {
    return of(parameters, List.of(new Destination("", tags, null)));
  }

  /** The same for one dataset or more. */
  public static InputOptions of(Map<String, String> parameters, List<Destination> destinations) {
    return of(parameters, destinations, false);
  }

  private static InputOptions of(
      Map<String, String> parameters, List<Destination> destinations, boolean limitsSkipping) {
    var options = new InputOptions(parameters, destinations, limitsSkipping, true, false, Map.of());
    options.requireColumnsRead();
    return options;
  }

  /**
   * Throws {@link BadInputException} for a parameter that is wrong whatever tags the datasets have,
   * and says whether {@code columns=} has a name that only a tag could have.
   */
  public static boolean checkWithoutTags(Map<String, String> parameters, List<String> datasets) {
    List<Destination> named = datasets.stream().map(Destination::named).toList();
    return !new InputOptions(parameters, named, false, true, false, Map.of())
        .unreadColumns()
        .isEmpty();
  }

  /** A name that nothing reads may be a tag's, misspelt or not yet declared. */
  private void requireColumnsRead() {
    List<String> unread = unreadColumns();
    if (columns != null && !unread.isEmpty()) {
      String blanked =
          columns.stream()
              .map(name -> unread.contains(name) ? "" : name)
              .collect(Collectors.joining(","));
      throw new BadInputException(
          "columns= names "
              + quote(unread.getFirst())
              + ", which is no field and no declared tag; correct it, or leave its place blank to pass over that column: columns="
              + BadInputException.printable(blanked, 1000)
              + (takesFurtherCells ? ",..." : ""));
    }
  }

  private List<String> unreadColumns() {
    return columns == null
        ? List.of()
        : columns.stream()
            .filter(name ->
                !name.isBlank()
                    && all().stream().allMatch(own -> own.names.matchFirst(name).fields() == 0))
            .toList();
  }

  /** As {@link #of}, for a request to a node, whose cores other clients need too. */
  public static InputOptions ofRequest(
      Map<String, String> parameters, List<Destination> destinations) {
    return of(parameters, destinations, true);
  }

  /** These options, for input that goes to a dataset. Takes null for one that does not exist. */
  public InputOptions forDataset(String name, @Nullable Measurements its) {
    var one = List.of(new Destination(name, tags(), its));
    return new InputOptions(parameters, one, limitsSkipping, readsPlainRows, stored, folders);
  }

  /** These options, for {@code StoredReadings}. */
  public InputOptions forStoredReadings() {
    return new InputOptions(
        parameters, destinations, limitsSkipping, readsPlainRows, true, folders);
  }

  /** These options, for input whose sensors come from elsewhere. Its rows get a stand-in. */
  public InputOptions withoutSensors() {
    var more = new HashMap<>(parameters);
    more.put("sensor", NO_NAME);
    return new InputOptions(
        more, destinations, limitsSkipping, readsPlainRows, stored, Map.of(NO_NAME, "unnamed"));
  }

  /** Those of each of its datasets. */
  public List<InputOptions> all() {
    return further.isEmpty()
        ? List.of(this)
        : Stream.concat(Stream.of(this), further.stream()).toList();
  }

  /** These options, for reading an export's five fields whatever its tags hold. */
  public InputOptions forFieldsOnly(InputFormat format) {
    var others = new HashMap<>(parameters);
    others.keySet().removeIf(name -> name.startsWith(TAG_PREFIX));
    others.put("drop_tags", "true");
    if (format != InputFormat.GEOJSON) {
      others.putIfAbsent("hemispheres", "none");
    }
    List<Destination> untagged =
        destinations.stream()
            .map(one -> new Destination(one.dataset(), Tags.NONE, one.measurements()))
            .toList();
    return new InputOptions(others, untagged, limitsSkipping, readsPlainRows, true, folders);
  }

  /** Those of an export's tags that would be stored neither as a tag nor as a field. */
  public List<String> unread(List<String> exportedTags) {
    return exportedTags.stream()
        .filter(name -> all().stream().allMatch(own -> own.names.match(name).named() == 0))
        .toList();
  }

  /** Throws {@link BadInputException} if one of an export's tags would be lost unasked. */
  public void requireKept(List<String> exportedTags) {
    if (!dropsTags && !exportedTags.isEmpty() && !unread(exportedTags).isEmpty()) {
      throw new BadInputException(
          ExportStart.undeclared(unread(exportedTags), dataset.isEmpty() ? "NAME" : dataset));
    }
  }

  /** These options, for a file below folders such as {@code class=truck}. */
  public InputOptions inFolders(Map<String, String> textByColumn) {
    return new InputOptions(
        parameters, destinations, limitsSkipping, readsPlainRows, stored, textByColumn);
  }

  /** These options, for input that may have tags which the dataset lacks. */
  public InputOptions droppingTags() {
    return with("drop_tags", "true");
  }

  /**
   * These options, for Parquet, Avro or Protobuf, where a time that looks like text was a number.
   */
  public InputOptions forTypedInput() {
    return with("early_times", parameters.getOrDefault("early_times", "refuse"));
  }

  /** These options, with {@code on_error=skip}. */
  public InputOptions skippingBadRows() {
    return with("on_error", "skip");
  }

  private InputOptions with(String name, String value) {
    var more = new HashMap<>(parameters);
    more.put(name, value);
    return new InputOptions(more, destinations, limitsSkipping, readsPlainRows, stored, folders);
  }

  /** Whether a column of this name would hold a tag. */
  public boolean namesTag(String column) {
    return all().stream().anyMatch(own -> (own.names.match(column).fields() & Field.TAGS) != 0);
  }

  public InputOptions withoutPlainRows() {
    return new InputOptions(parameters, destinations, limitsSkipping, false, stored, folders);
  }

  private InputOptions(
      Map<String, String> given,
      List<Destination> destinations,
      boolean limitsSkipping,
      boolean plainRows,
      boolean stored,
      Map<String, String> folders) {
    this(0, given, destinations, limitsSkipping, plainRows, stored, folders);
  }

  /** For the dataset at one place of the list. */
  private InputOptions(
      int at,
      Map<String, String> given,
      List<Destination> destinations,
      boolean limitsSkipping,
      boolean plainRows,
      boolean stored,
      Map<String, String> folders) {
    this.folders = folders;
    this.parameters = Map.copyOf(given);
    this.destinations = destinations;
    this.stored = stored;
    this.limitsSkipping = limitsSkipping;
    isListed = destinations.size() > 1;
    dataset = destinations.get(at).dataset();
    measurements = destinations.get(at).measurements();
    Tags tags = destinations.get(at).tags();
    further =
        at > 0 || !isListed
            ? List.of()
            : IntStream.range(1, destinations.size())
                .mapToObj(next ->
                    new InputOptions(
                        next, given, destinations, limitsSkipping, plainRows, stored, folders))
                .toList();
    Map<String, String> parameters =
        isListed ? Destination.parametersOf(at, destinations, given) : given;
    parameters.forEach(InputOptions::check);
    names = ColumnNames.of(parameters, tags, dataset);
    tagReader = new TagReader(tags, parameters.getOrDefault("unknown", ""));
    rows = parameters.get("rows");
    allowsEarlyTimes =
        "allow".equals(choice(parameters, "early_times", "refuse", "allow")) || stored;
    precision = Precision.of(parameters.get("precision"), allowsEarlyTimes);
    checksNulls = !"none".equals(choice(parameters, "nulls", "check", "none")) && !stored;
    dropsTags = "true".equals(choice(parameters, "drop_tags", "true", "false"));
    namesValue = given.containsKey("value");
    fallbacks = names.fieldsAmong(folders, Field.SENSOR.bit() | Field.PARTS | Field.TAGS);
    fallbacks.replaceAll((field, text) -> isNullInFolder(field, text) ? "" : text);
    fallbackFields = fallbacks.keySet().stream().mapToInt(Field::bit).sum();
    readsPlainRows = plainRows && fallbacks.isEmpty() && !isListed;
    splitsAtBlanks = choice(parameters, "separator", "blank") != null;
    skipsPrefixes = choice(parameters, "prefix", "skip") != null;
    boolean exact = "exact".equals(choice(parameters, "exponents", "check", "exact"));
    checksSensors = !exact && !stored;
    checksHemispheres = !parameters.containsKey("hemispheres");
    String order = choice(parameters, "position_order", "lat,lon", "lon,lat");
    hasPositionOrder = order != null;
    lonComesFirst = "lon,lat".equals(order);
    if (hasPositionOrder && !names.isGiven(Field.POSITION)) {
      throw new BadInputException("position_order= needs position=NAME");
    }
    times = new TimeReader(parameters, exact, allowsEarlyTimes);
    String listed = parameters.get("columns");
    takesFurtherCells = listed != null && listed.endsWith(",...");
    List<String> all = listed == null ? null : List.of(listed.split(",", -1));
    columns = all != null && takesFurtherCells ? all.subList(0, all.size() - 1) : all;
    String quotes = choice(parameters, "quotes", "rfc4180", "none", "backslash");
    hasEscapes = "backslash".equals(quotes);
    hasQuotes = !"none".equals(quotes) && !hasEscapes;
    trustsQuotes = "rfc4180".equals(quotes);
    skippedLines = count(parameters, "skip", "lines", 0, InputLimits.MAX_TOP_LINES - 1);
    cells = count(parameters, "cells", "cells", 1, InputLimits.MAX_COLUMNS);
    String constant = parameters.get("constant");
    constantE6 = constant == null ? null : constant(constant);
    if (constant != null && names.isGiven(Field.VALUE)) {
      throw new BadInputException("give value= or constant=, not both");
    }
    missing =
        choice(parameters, "missing", "fail", "skip", "zero") instanceof String rule
            ? Missing.valueOf(rule.toUpperCase(Locale.ROOT))
            : Missing.FAIL;
    if (constant != null && missing != Missing.FAIL) {
      throw new BadInputException("give missing= or constant=, not both");
    }
    String decimal = choice(parameters, "decimal", "point", "comma");
    decimalMark = decimal == null ? NumberReader.NO_MARK : decimal.equals("point") ? '.' : ',';
    skipsBadRows = "skip".equals(choice(parameters, "on_error", "fail", "skip"));
    neededFields =
        (Field.SENSOR.bit() & ~fallbackFields)
            | Field.TIME.bit()
            | (names.isGiven(Field.POSITION)
                ? Field.POSITION.bit()
                : Field.LAT.bit() | Field.LON.bit())
            | (names.isGiven(Field.NORTH_SOUTH) ? Field.HEMISPHERES : 0)
            | (constant == null ? Field.VALUE.bit() : 0);
    neededKeys = neededFields | (names.neededTags() & ~fallbackFields);
    int inner = neededFields | (Field.ofTag(0).bit() * ((1 << tags.list().size()) - 1));
    inner &= ~Field.VALUE.bit() & ~names.withJoined(fallbackFields);
    for (Field whole : Field.JOINED) {
      inner |= (inner & whole.bit()) == 0 ? 0 : whole.parts() & names.givenFields();
    }
    sharedFields = inner & ~fallbackFields;
  }

  /** A name that a tag lists is that name, however it looks. */
  private boolean isNullInFolder(Field field, String text) {
    return FOLDER_NULLS.contains(text)
        && (field.tag() < 0 || !tags().list().get(field.tag()).names().contains(text));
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

  /** Those, and the tags whose columns or keys must be there, though they may hold nothing. */
  public int neededKeys() {
    return neededKeys;
  }

  /** Those of {@link #neededKeys} that are missing if columns or keys hold only these fields. */
  public int missingBeside(int held) {
    return neededKeys & ~names.withJoined(held | fallbackFields);
  }

  /** The same for one row's keys, which may lack the value if {@code missing=} says so. */
  public int missingKeysBeside(int held) {
    return missingBeside(held | (missing == Missing.FAIL ? 0 : Field.VALUE.bit()));
  }

  boolean suit(InputFormat format) {
    return unsuited(format) == null;
  }

  /** Throws {@link BadInputException} unless each of the options applies to the format. */
  public void requireSuit(InputFormat format) {
    // Only a header could show that this is one name, and no list.
    if (missing != Missing.FAIL
        && format != InputFormat.CSV
        && format != InputFormat.PARQUET
        && names.wanted(Field.VALUE).contains(",")) {
      throw new BadInputException("value= lists several names, but there is one dataset");
    }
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
    for (String name : parameters.keySet()) {
      if ((format != InputFormat.CSV && ONLY_FOR_CSV.contains(name))
          || UNSUITED.getOrDefault(format, List.of()).contains(name)) {
        return name;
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

  /** It is 0 if it is not given. */
  private static int count(
      Map<String, String> parameters, String name, String unit, int least, int most) {
    String text = parameters.get(name);
    if (text == null) {
      return 0;
    }
    int count = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : -1;
    if (count < least || count > most) {
      throw new BadInputException(
          name
              + " must be a number of "
              + unit
              + " from "
              + least
              + " to "
              + most
              + ", not "
              + quote(text));
    }
    return count;
  }

  private static long constant(String text) {
    try {
      return Decimals.parse(text, Decimals.VALUE_SCALE);
    } catch (BadInputException e) {
      throw new BadInputException("constant " + e.getMessage());
    }
  }

  private static @Nullable String choice(
      Map<String, String> parameters, String name, String... choices) {
    String value = parameters.get(name);
    if (value != null && !List.of(choices).contains(value)) {
      throw new BadInputException(
          name + " must be " + String.join(" or ", choices) + ", not " + quote(value));
    }
    return value;
  }
}
