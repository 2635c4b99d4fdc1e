package io.gridfold.cli.data;

import io.gridfold.client.Query;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Asks for an aggregate, a series or a grid, and prints it. */
@Command(
    name = "query",
    sortOptions = false,
    description = "Print the count, sum, average, minimum and maximum in a place and time range.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields
public final class QueryCommand implements Callable<Integer> {
  private enum Format {
    TABLE,
    CSV,
    JSON,
    GEOJSON
  }

  static final JsonMapper EXACT_JSON =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  @Mixin private SelectionOptions selection;

  @Option(
      names = "--regions",
      paramLabel = "FILE",
      description = "GeoJSON, or - for standard input. Each feature is answered, all at one cut.")
  private @Nullable Path regions;

  @Option(
      names = "--window",
      paramLabel = "SPAN",
      description = "A series of windows, such as 10m.")
  private @Nullable String window;

  @Option(names = "--step", paramLabel = "SPAN", description = "How far apart they start.")
  private @Nullable String step;

  @Option(
      names = "--fold",
      paramLabel = "SPAN",
      description = "1w or 1d: a typical week or day, in slots of one --step.")
  private @Nullable String fold;

  @Option(
      names = "--with",
      paramLabel = "sensors",
      description = "Add the number of sensors, and the median of their averages.")
  private @Nullable String with;

  @Option(names = "--percentiles", paramLabel = "LIST", description = "Add these, as in 50,85.")
  private @Nullable String percentiles;

  @Option(names = "--cols", paramLabel = "N", description = "A grid of this many columns.")
  private @Nullable String cols;

  @Option(names = "--rows", paramLabel = "N", description = "And this many rows.")
  private @Nullable String rows;

  @Option(
      names = "--format",
      description = "table (the default), csv, json, or geojson for regions and grids.")
  private Format format = Format.TABLE;

  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    boolean grid = cols != null || rows != null;
    Query query =
        SelectionOptions.with(
            SelectionOptions.with(selection.query(), "window", window), "step", step);
    query = SelectionOptions.with(SelectionOptions.with(query, "cols", cols), "rows", rows);
    query = SelectionOptions.with(SelectionOptions.with(query, "fold", fold), "with", with);
    query = SelectionOptions.with(query, "percentiles", percentiles);
    if (format == Format.GEOJSON) {
      if (regions == null && !grid) {
        throw new IllegalArgumentException("--format geojson needs --regions, --cols or --rows");
      }
      query = query.with("format", "geojson");
    }
    if (regions == null) {
      print(query, grid);
    } else {
      printRegions(query, regions);
    }
    if (System.out.checkError()) {
      throw new IOException("cannot write to standard output");
    }
    return 0;
  }

  private void printRegions(Query query, Path file) throws IOException {
    byte[] geoJson;
    try (var in = new Sources(List.of(file)).open(file)) {
      geoJson = in.readAllBytes();
    }
    Query asked = format == Format.CSV ? query.with("format", "csv") : query;
    byte[] reply = cluster.connect().ask(asked.path("aggregate"), geoJson);
    if (format != Format.TABLE) {
      System.out.write(reply);
      return;
    }
    JsonNode answer = EXACT_JSON.readTree(reply);
    List<String> header = header(answer.path("regions").path(0).path("windows"), false);
    var table =
        new Table(
            Stream.concat(Stream.of("region"), header.stream()).toList(),
            1 + header.indexOf("count"));
    for (JsonNode region : answer.path("regions")) {
      String id = region.path("id").asString();
      for (JsonNode line : region.path("windows")) {
        table.add(Stream.concat(Stream.of(id), cells(line, header, "-").stream()).toList());
      }
    }
    table.print(System.out);
    System.out.println("at cut " + answer.path("cut"));
  }

  private void print(Query query, boolean grid) throws IOException {
    JsonNode answer =
        cluster.connect().request("GET", query.path(grid ? "grid" : "aggregate"), null);

    JsonNode lines = answer.path(grid ? "cells" : "windows");
    List<String> header = header(lines, grid);
    switch (format) {
      case JSON, GEOJSON -> System.out.println(answer);
      case CSV -> {
        // Times and numbers need no quotes.
        var text = new StringBuilder(String.join(",", header)).append('\n');
        lines.forEach(line -> text.append(String.join(",", cells(line, header, ""))).append('\n'));
        System.out.print(text);
      }
      case TABLE -> {
        var table = new Table(header, grid ? 0 : header.indexOf("count"));
        lines.forEach(line -> table.add(cells(line, header, "-")));
        table.print(System.out);
        System.out.println("at cut " + answer.path("cut"));
      }
    }
  }

  private static List<String> header(JsonNode lines, boolean grid) {
    return lines.isEmpty()
        ? List.of(grid ? "col" : "from", grid ? "row" : "to", "count", "sum", "avg", "min", "max")
        : List.copyOf(lines.get(0).propertyNames());
  }

  static List<String> cells(JsonNode line, List<String> header, String none) {
    return header.stream()
        .map(line::path)
        .map(cell ->
            cell.isNumber()
                ? cell.decimalValue().toPlainString()
                : cell.isString() ? cell.asString() : none)
        .toList();
  }
}
