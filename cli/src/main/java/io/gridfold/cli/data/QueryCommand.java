package io.gridfold.cli.data;

import io.gridfold.client.Query;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Asks for an aggregate, a series or a grid, and prints it. */
@Command(
    name = "query",
    sortOptions = false,
    description = "Print the count, sum, average, minimum and maximum in a box and time range.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields
public final class QueryCommand implements Callable<Integer> {
  private enum Format {
    TABLE,
    CSV,
    JSON
  }

  @Mixin private Selection selection;

  @Option(
      names = "--window",
      paramLabel = "SPAN",
      description = "A series of windows, such as 10m.")
  private @Nullable String window;

  @Option(names = "--step", paramLabel = "SPAN", description = "How far apart they start.")
  private @Nullable String step;

  @Option(names = "--cols", paramLabel = "N", description = "A grid of this many columns.")
  private @Nullable String cols;

  @Option(names = "--rows", paramLabel = "N", description = "And this many rows.")
  private @Nullable String rows;

  @Option(names = "--format", description = "table (the default), csv or json.")
  private Format format = Format.TABLE;

  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    boolean grid = cols != null || rows != null;
    Query query = Selection.with(Selection.with(selection.query(), "window", window), "step", step);
    query = Selection.with(Selection.with(query, "cols", cols), "rows", rows);
    JsonNode answer =
        cluster.connect().request("GET", query.path(grid ? "grid" : "aggregate"), null);
    List<String> header =
        List.of(grid ? "col" : "from", grid ? "row" : "to", "count", "sum", "avg", "min", "max");
    JsonNode lines = answer.path(grid ? "cells" : "windows");
    switch (format) {
      case JSON -> System.out.println(answer);
      case CSV -> {
        // Times and numbers need no quotes.
        var text = new StringBuilder(String.join(",", header)).append('\n');
        lines.forEach(line -> text.append(String.join(",", cells(line, header, ""))).append('\n'));
        System.out.print(text);
      }
      case TABLE -> {
        var table = new Table(header, grid ? 0 : 2);
        lines.forEach(line -> table.add(cells(line, header, "-")));
        table.print(System.out);
        System.out.println("at cut " + answer.path("cut"));
      }
    }
    if (System.out.checkError()) {
      throw new IOException("cannot write to standard output");
    }
    return 0;
  }

  private static List<String> cells(JsonNode line, List<String> header, String none) {
    return header.stream()
        .map(line::path)
        .map(cell ->
            cell.isNumber()
                ? cell.decimalValue().toPlainString()
                : cell.isString() ? cell.asString() : none)
        .toList();
  }
}
