package io.gridfold.cli.data;

import io.gridfold.client.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Asks for a row for each sensor, and prints them. */
@Command(
    name = "sensors",
    sortOptions = false,
    description = "Print each sensor's totals and last reading in a place and time range.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields
public final class SensorsCommand implements Callable<Integer> {
  private enum Format {
    TABLE,
    CSV,
    JSON
  }

  private static final List<String> TOTALS = List.of("sensor", "count", "sum", "avg", "min", "max");
  private static final List<String> LAST = List.of("time", "lat", "lon", "value");

  @Mixin private SelectionOptions selection;

  @Option(
      names = "--last-in",
      paramLabel = "W,S,E,N",
      description = "Only the sensors whose last reading lies in this box.")
  private @Nullable String lastIn;

  @Option(
      names = "--order",
      paramLabel = "FIELD",
      description =
          "sensor (the default), count, avg, min, max, time or value. A leading - reverses it.")
  private @Nullable String order;

  @Option(names = "--limit", paramLabel = "N", description = "Only the first so many.")
  private @Nullable String limit;

  @Option(names = "--format", description = "table (the default), csv or json.")
  private Format format = Format.TABLE;

  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    Query query = SelectionOptions.with(selection.query(), "last_in", lastIn);
    query = SelectionOptions.with(SelectionOptions.with(query, "order", order), "limit", limit);
    byte[] reply =
        cluster.connect().sensorsText(format == Format.CSV ? query.with("format", "csv") : query);
    if (format == Format.TABLE) {
      printTable(QueryCommand.EXACT_JSON.readTree(reply));
    } else {
      System.out.write(reply);
    }
    if (System.out.checkError()) {
      throw new IOException("cannot write to standard output");
    }
    return 0;
  }

  private static void printTable(JsonNode answer) throws IOException {
    JsonNode rows = answer.path("sensors");
    List<String> tags = List.copyOf(rows.at("/0/last/tags").propertyNames());
    var header = new ArrayList<>(TOTALS);
    header.addAll(LAST);
    tags.forEach(tag -> header.add("tag." + tag));
    var table = new Table(header, 1);
    for (JsonNode row : rows) {
      var cells = new ArrayList<>(QueryCommand.cells(row, TOTALS, "-"));
      cells.addAll(QueryCommand.cells(row.path("last"), LAST, "-"));
      cells.addAll(QueryCommand.cells(row.at("/last/tags"), tags, "-"));
      table.add(cells);
    }
    table.print(System.out);
    System.out.println(
        rows.size() + " of " + answer.path("matched") + " sensors, at cut " + answer.path("cut"));
  }
}
