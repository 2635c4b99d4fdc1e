package io.gridfold.cli.data;

import io.gridfold.input.row.Destination;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A write's HTTP parameters as command-line options: {@code time_unit} is {@code --time-unit}. */
@SuppressWarnings({"NullAway.Init", "UnusedVariable"}) // picocli fills the fields, and is asked
public final class ReadOptions {
  private static final Pattern PARAMETER =
      Pattern.compile("(?<= |^)(" + String.join("|", InputOptions.PARAMETERS) + ")=");

  @Spec private CommandSpec spec;

  @Option(
      names = "--sensor",
      paramLabel = "NAME",
      description = "The sensor's column or key, or two to join, as in route,bus.")
  private @Nullable String sensor;

  @Option(
      names = "--time",
      paramLabel = "NAME",
      description = "The time's column or key, or up to six to join, as in day,hour.")
  private @Nullable String time;

  @Option(names = "--lat", paramLabel = "NAME", description = "The latitude's column or key.")
  private @Nullable String lat;

  @Option(names = "--lon", paramLabel = "NAME", description = "The longitude's column or key.")
  private @Nullable String lon;

  @Option(
      names = "--value",
      paramLabel = "NAME",
      description =
          "The value's column or key, or one for each dataset, as in speed,battery.level.")
  private @Nullable String value;

  @Option(
      names = "--missing",
      paramLabel = "RULE",
      description =
          "For a value that is absent, empty or null: fail, skip or zero. Default: fail, or skip for several datasets.")
  private @Nullable String missing;

  @Option(names = "--position", paramLabel = "NAME", description = "One that holds lat,lon.")
  private @Nullable String position;

  @Option(
      names = "--position-order",
      paramLabel = "ORDER",
      description = "lat,lon or lon,lat: the order in --position.")
  private @Nullable String positionOrder;

  @Option(
      names = "--hemispheres",
      paramLabel = "NAMES",
      description = "The two that hold N or S and E or W, as in ns,ew; or none.")
  private @Nullable String hemispheres;

  @Option(names = "--constant", paramLabel = "N", description = "The value, if the input has none.")
  private @Nullable String constant;

  @Option(
      names = "--columns",
      paramLabel = "LIST",
      description =
          "The columns of CSV with no header, as in sensor,time,lon,lat,,value. A last ... allows more.")
  private @Nullable String columns;

  @Option(
      names = "--cells",
      paramLabel = "N",
      description =
          "The cells in each row of CSV, if its rows or only its header end in a separator.")
  private @Nullable String cells;

  @Option(
      names = "--separator",
      paramLabel = "blank",
      description = "Blanks set the cells of CSV apart.")
  private @Nullable String separator;

  @Option(
      names = "--skip",
      paramLabel = "N",
      description = "Pass over the first N lines of each CSV.")
  private @Nullable String skip;

  @Option(
      names = "--quotes",
      paramLabel = "RULE",
      description =
          "rfc4180 trusts the quotes of CSV; none makes them plain text; backslash reads a dump's escapes.")
  private @Nullable String quotes;

  @Option(
      names = "--rows",
      paramLabel = "NAME",
      description =
          "The array of readings in an outer JSON object. It and any key may be a path, as in a.b.0.")
  private @Nullable String rows;

  @Option(
      names = "--prefix",
      paramLabel = "skip",
      description = "Pass over what each line has before its JSON object.")
  private @Nullable String prefix;

  @Option(names = "--precision", paramLabel = "UNIT", description = "Of line protocol's times.")
  private @Nullable String precision;

  @Option(names = "--time-unit", paramLabel = "UNIT", description = "s, ms, us or ns.")
  private @Nullable String timeUnit;

  @Option(
      names = "--tz",
      paramLabel = "ZONE",
      description = "The zone of times that have none, such as Europe/Berlin.")
  private @Nullable String tz;

  @Option(
      names = "--time-format",
      paramLabel = "PATTERN",
      description = "A java.time pattern, such as 'dd/MM/yyyy HH:mm'.")
  private @Nullable String timeFormat;

  @Option(
      names = "--date",
      paramLabel = "DAY",
      description = "The day of times that have none, such as 2027-01-05.")
  private @Nullable String date;

  @Option(
      names = "--early-times",
      paramLabel = "RULE",
      description =
          "allow takes a number that gives a time before 1980; refuse (the default) does not.")
  private @Nullable String earlyTimes;

  @Option(
      names = "--decimal",
      paramLabel = "MARK",
      description = "point or comma: settles values such as 1,234.")
  private @Nullable String decimal;

  @Option(
      names = "--exponents",
      paramLabel = "RULE",
      description = "exact takes times and sensors such as 1.7E+12; check (the default) does not.")
  private @Nullable String exponents;

  @Option(
      names = "--nulls",
      paramLabel = "RULE",
      description =
          "none takes a sensor of CSV such as NULL or NA for a name; check (the default) does not.")
  private @Nullable String nulls;

  @Option(
      names = "--tag",
      paramLabel = "TAG=NAME",
      description =
          "The column or key of one of the dataset's tags, as in heading=bearing, or heading=bearing? if it may be missing.")
  private Map<String, String> tagColumns = new HashMap<>();

  @Option(
      names = "--unknown",
      paramLabel = "TEXT",
      description = "What the input has for a tag that is not known, such as -1 or '360|511'.")
  private @Nullable String unknown;

  @Option(
      names = "--drop-tags",
      description = "Take an export without those of its tags that the dataset lacks.")
  private boolean dropTags;

  /** Whether they cannot be understood without the dataset's tags. */
  boolean namesTags(List<String> datasets) {
    return !tagColumns.isEmpty()
        || unknown != null
        || InputOptions.checkWithoutTags(parameters("fail"), datasets);
  }

  /** Gives the datasets of a list. Fails at an option that is wrong whatever tags they have. */
  public List<String> check(String list, String onError) {
    List<String> datasets = checked(() -> Destination.namesIn(list));
    var _ = checked(() -> InputOptions.checkWithoutTags(parameters(onError), datasets));
    return datasets;
  }

  public boolean namesSensor() {
    return sensor != null;
  }

  public InputOptions toInputOptions(List<Destination> destinations, String onError) {
    Map<String, String> parameters = parameters(onError);
    tagColumns.forEach((tag, name) -> parameters.put(InputOptions.TAG_PREFIX + tag, name));
    return checked(() -> InputOptions.of(parameters, destinations));
  }

  /** All but those of tags. */
  private Map<String, String> parameters(String onError) {
    var parameters =
        new HashMap<>(Map.of("on_error", onError, "drop_tags", Boolean.toString(dropTags)));
    for (String name : InputOptions.PARAMETERS) {
      OptionSpec option = spec.findOption(flag(name));
      if (option != null && option.getValue() instanceof String given) {
        parameters.put(name, given);
      }
    }
    return parameters;
  }

  private <T> T checked(Supplier<T> step) {
    try {
      return step.get();
    } catch (BadInputException e) {
      throw new ParameterException(spec.commandLine(), withFlags(e.reason()), e);
    }
  }

  /** Spells the parameters that a message suggests as this command takes them. */
  public static String withFlags(String message) {
    return PARAMETER
        .matcher(
            message
                .replace(" with " + InputOptions.TAG_PREFIX, " with --tag ")
                .replace(" drop_tags=true", " --drop-tags"))
        .replaceAll(found -> flag(found.group(1)) + "=");
  }

  public static String passedOver(long lines) {
    return "passed over " + Progress.count(lines, "line") + " of titles or comments";
  }

  private static String flag(String parameter) {
    return "--" + parameter.replace('_', '-');
  }
}
