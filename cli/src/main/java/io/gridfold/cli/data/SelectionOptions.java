package io.gridfold.cli.data;

import io.gridfold.client.Query;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose readings, as a picocli mixin. The node checks them. */
@SuppressWarnings("NullAway.Init") // picocli fills the fields
final class SelectionOptions {
  @Option(names = "--dataset", required = true, paramLabel = "NAME", description = "What to read.")
  private String dataset;

  @Option(
      names = "--bbox",
      paramLabel = "W,S,E,N",
      description = "West, south, east and north, in degrees. Default: everywhere.")
  private @Nullable String bbox;

  @Option(
      names = "--polygon",
      paramLabel = "LON,LAT,...",
      description = "Or the corners of a ring.")
  private @Nullable String polygon;

  @Option(names = "--circle", paramLabel = "LON,LAT,METRES", description = "Or a circle.")
  private @Nullable String circle;

  @Option(names = "--min-value", paramLabel = "N", description = "Leave out lower values.")
  private @Nullable String minValue;

  @Option(names = "--max-value", paramLabel = "N", description = "Leave out higher values.")
  private @Nullable String maxValue;

  @Option(
      names = "--where",
      paramLabel = "TAGS",
      description = "Only these, as in class:car|truck,heading:315..45.")
  private @Nullable String where;

  @Option(
      names = "--sensor",
      paramLabel = "ID",
      description = "Only this sensor's readings. It may be repeated.")
  private List<String> sensors = new ArrayList<>();

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "RFC 3339, epoch milliseconds, or such as now-10m. Default: 1970.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "TIME", description = "Not included. Default: no bound.")
  private @Nullable String to;

  @Option(
      names = "--tz",
      paramLabel = "ZONE",
      description = "Days, and times with no zone, are this zone's, such as Europe/Berlin.")
  private @Nullable String tz;

  Query query() {
    Query chosen = sensors.isEmpty() ? Query.of(dataset) : Query.of(dataset).ofSensors(sensors);
    Query times = with(with(with(chosen, "from", from), "to", to), "tz", tz);
    Query values =
        with(with(with(times, "min_value", minValue), "max_value", maxValue), "where", where);
    return with(with(with(values, "bbox", bbox), "polygon", polygon), "circle", circle);
  }

  static Query with(Query query, String name, @Nullable String value) {
    return value == null ? query : query.with(name, value);
  }
}
