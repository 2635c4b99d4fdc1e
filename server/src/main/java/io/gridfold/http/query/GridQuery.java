package io.gridfold.http.query;

import io.gridfold.api.Service;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.text.Area;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Json;
import io.gridfold.http.text.Parameters;
import io.gridfold.http.text.TimeRange;
import io.gridfold.input.text.Decimals;
import io.gridfold.reading.Totals;
import io.gridfold.region.Extent;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.ByteArrayBuilder;

/** A {@code grid} request: a heat map, as cells, GeoJSON or CSV. */
public record GridQuery(
    String dataset, Scope scope, TimeRange range, int columns, int rows, AggregateFormat format) {
  public static final List<String> PARAMETERS =
      Scope.withValues(
          List.of("bbox", "from", "to", "tz", "cols", "rows", "format", "where", "sensor"));

  private static final int CELL_LIMIT = 65_536;
  private static final int DEFAULT_SIDE = 64;
  private static final int TOTALS_BYTES_A_CELL = 128;

  public static GridQuery parse(Exchange exchange, Service service, Parameters parameters) {
    long nowMillis = exchange.nowMillis(parameters, service);
    var query =
        new GridQuery(
            parameters.dataset(),
            Scope.parse(exchange, service, parameters),
            TimeRange.parse(parameters, nowMillis),
            (int) parameters.number("cols", 1, CELL_LIMIT, DEFAULT_SIDE),
            (int) parameters.number("rows", 1, CELL_LIMIT, DEFAULT_SIDE),
            AggregateFormat.of(parameters, "json", "geojson", "csv"));
    long cells = (long) query.columns * query.rows;
    if (cells > CELL_LIMIT) {
      throw HttpError.badRequest(
          "a grid may have " + CELL_LIMIT + " cells, but cols times rows is " + cells);
    }
    return query;
  }

  public void serve(Exchange exchange, Service service) {
    long cells = (long) columns * rows;
    exchange.permit.claim(scope, scope.namesSensors() ? Extras.weighed(cells) : cells);
    exchange.lease.resize(cells * TOTALS_BYTES_A_CELL);
    var steps = new QuerySteps<Service.Answer>(service, exchange, dataset, exchange.waitedNanos());
    steps.askTotals(scope, scope.divide(columns, rows, range.edges()), steps.whole::complete);
    exchange.await(
        steps.whole,
        answer -> {
          exchange.permit.searched(answer);
          scope.tags().requireUnchanged();
          long filled = 0;
          for (Totals part : answer.totals()) {
            for (int cell = 0; cell < part.buckets(); cell++) {
              filled += Long.signum(part.count(cell));
            }
          }
          long textBytes = filled * (isGeoJson() ? 320 : 110);
          exchange.lease.grow(2 * textBytes);
          boolean csv = format == AggregateFormat.CSV;
          AnswerBody.reply(
              exchange,
              format,
              answer.cut(),
              textBytes,
              () -> csv ? printCsv(answer) : print(answer));
        });
  }

  private boolean isGeoJson() {
    return format == AggregateFormat.GEOJSON;
  }

  private byte[] printCsv(Service.Answer answer) {
    Totals cells = Figures.addParts(answer);
    var text = new ByteArrayBuilder();
    CsvReply.addLine(text, "lon,lat", Figures.NAMES, List.of());
    for (int cell = 0; cell < cells.buckets(); cell++) {
      if (cells.count(cell) > 0) {
        CsvReply.addLine(
            text,
            centre(scope.area().cell(cell % columns, columns, cell / columns, rows)),
            Figures.cells(cells, cell),
            List.of());
      }
    }
    return text.toByteArray();
  }

  private static String centre(Area cell) {
    long lonE7 = (cell.westE7() + cell.eastE7()) / 2;
    return Decimals.degrees(lonE7 > Extent.HALF_TURN ? lonE7 - Extent.TURN : lonE7)
        + ","
        + Decimals.degrees(((long) cell.southE7() + cell.northE7()) / 2);
  }

  private byte[] print(Service.Answer answer) {
    Totals cells = Figures.addParts(answer);
    return Json.object(out -> {
      if (isGeoJson()) {
        out.writeStringProperty("type", "FeatureCollection");
      }
      out.writeNumberProperty("cut", answer.cut());
      Figures.write(out, range);
      out.writeNumberProperty("cols", columns).writeNumberProperty("rows", rows);
      out.writeArrayPropertyStart(isGeoJson() ? "features" : "cells");
      for (int cell = 0; cell < cells.buckets(); cell++) {
        if (cells.count(cell) > 0) {
          writeCell(out, cells, cell);
        }
      }
      out.writeEndArray();
      Figures.writeStats(out, answer);
    });
  }

  private void writeCell(JsonGenerator out, Totals cells, int cell) {
    int column = cell % columns;
    int row = cell / columns;
    out.writeStartObject();
    if (isGeoJson()) {
      out.writeStringProperty("type", "Feature");
      CellOutline.write(out, scope.area().cell(column, columns, row, rows));
      out.writeObjectPropertyStart("properties");
    }
    out.writeNumberProperty("col", column).writeNumberProperty("row", row);
    Figures.write(out, cells, cell);
    if (isGeoJson()) {
      out.writeEndObject();
    }
    out.writeEndObject();
  }
}
