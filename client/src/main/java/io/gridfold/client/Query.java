package io.gridfold.client;

import java.math.BigDecimal;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Which readings of a dataset to ask about. Immutable: each method gives a new query. */
public record Query(String dataset, Map<String, String> parameters, List<String> sensors) {
  public Query {
    parameters = Map.copyOf(parameters);
    sensors = List.copyOf(sensors);
  }

  public Query(String dataset, Map<String, String> parameters) {
    this(dataset, parameters, List.of());
  }

  /** Everywhere and at all times. */
  public static Query of(String dataset) {
    return new Query(dataset, Map.of());
  }

  /** The box includes its edges. Longitude comes first. */
  public Query box(double west, double south, double east, double north) {
    return withNumbers("bbox", west, south, east, north);
  }

  /** In place of a box: all in or on a ring, given as longitude and latitude in turn. */
  public Query polygon(double... corners) {
    return withNumbers("polygon", corners);
  }

  /** In place of a box: all within a distance of a point. */
  public Query circle(double lon, double lat, double metres) {
    return withNumbers("circle", lon, lat, metres);
  }

  /** Only readings with this value or more. */
  public Query minValue(double least) {
    return withNumbers("min_value", least);
  }

  /** Only readings with this value or less. */
  public Query maxValue(double greatest) {
    return withNumbers("max_value", greatest);
  }

  /** Only readings with these tags, as in {@code class:car|truck,heading:315..45}. */
  public Query where(String tags) {
    return with("where", tags);
  }

  /**
   * Only these sensors' readings, of which there must be one at least. It needs the right to
   * export.
   */
  public Query ofSensors(Collection<String> ids) {
    if (ids.isEmpty()) {
      throw new IllegalArgumentException("choose one sensor at least");
    }
    return new Query(dataset, parameters, List.copyOf(ids));
  }

  public Query ofSensors(String... ids) {
    return ofSensors(List.of(ids));
  }

  /** For {@link Gridfold#sensors}: only those whose last reading lies in this box. */
  public Query lastIn(double west, double south, double east, double north) {
    return withNumbers("last_in", west, south, east, north);
  }

  /** For {@link Gridfold#sensors}: the first so many in an order, such as {@code -max}. */
  public Query first(int limit, String order) {
    return with("limit", Integer.toString(limit)).with("order", order);
  }

  private Query withNumbers(String name, double... numbers) {
    return with(
        name,
        DoubleStream.of(numbers)
            .mapToObj(number -> BigDecimal.valueOf(number).toPlainString())
            .collect(Collectors.joining(",")));
  }

  /** The span that ends now, by the answering node's clock. */
  public Query last(Duration span) {
    return with("from", "now-" + span.toMillis() + "ms").with("to", "now");
  }

  /** Includes {@code from} and excludes {@code to}. */
  public Query between(Instant from, Instant to) {
    return with("from", from.toString()).with("to", to.toString());
  }

  /** A sliding series over the time range. */
  public Query series(Duration window, Duration step) {
    return with("window", window.toMillis() + "ms").with("step", step.toMillis() + "ms");
  }

  /** One window for each day of a zone, from the first to the last, both included. */
  public Query days(LocalDate first, LocalDate last, ZoneId zone) {
    return with("from", first.toString())
        .with("to", last.plusDays(1).toString())
        .with("window", "1d")
        .with("step", "1d")
        .with("tz", zone.getId());
  }

  /** Pools the readings into a typical week, by the clock of a zone. The step must divide a day. */
  public Query typicalWeek(Duration step, ZoneId zone) {
    // A fold has no windows, so it takes only the dates of days().
    var unwindowed = new TreeMap<>(parameters);
    unwindowed.remove("window");
    return new Query(dataset, unwindowed, sensors)
        .with("fold", "1w")
        .with("step", step.toMillis() + "ms")
        .with("tz", zone.getId());
  }

  /** The same for a typical day. */
  public Query typicalDay(Duration step, ZoneId zone) {
    return typicalWeek(step, zone).with("fold", "1d");
  }

  /** Adds the number of distinct sensors, and the median of their own averages. */
  public Query withSensors() {
    return with("with", "sensors");
  }

  /** Adds up to nine, such as 50 and 85. */
  public Query percentiles(double... percents) {
    return withNumbers("percentiles", percents);
  }

  /** Sets any parameter of the HTTP API, as in {@code with("from", "now-10m/m")}. */
  public Query with(String name, String value) {
    var changed = new TreeMap<>(parameters);
    changed.put(name, value);
    return new Query(dataset, changed, sensors);
  }

  /** The path of the dataset itself. */
  public String datasetPath() {
    return "/v1/datasets/" + encode(dataset);
  }

  /** The path and parameters of one of the dataset's resources, such as {@code aggregate}. */
  public String path(String resource) {
    String path = datasetPath() + "/" + resource;
    return parameters.isEmpty() && sensors.isEmpty()
        ? path
        : Stream.concat(
                parameters.entrySet().stream(), sensors.stream().map(id -> Map.entry("sensor", id)))
            .map(entry -> encode(entry.getKey()) + "=" + encode(entry.getValue()))
            .collect(Collectors.joining("&", path + "?", ""));
  }

  String erasurePath(String id) {
    return datasetPath() + "/erasures/" + encode(id);
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20").replace("%2C", ",");
  }
}
