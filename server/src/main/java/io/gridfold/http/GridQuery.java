package io.gridfold.http;

import static io.gridfold.input.BadInputException.quote;

import io.gridfold.api.Service;
import io.gridfold.reading.Totals;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/** A {@code grid} request: a heat map, as cells or as GeoJSON. */
record GridQuery(
    String dataset, Scope scope, TimeRange range, int columns, int rows, boolean geoJson) {
  static final List<String> PARAMETERS =
      Scope.withValues(List.of("bbox", "from", "to", "tz", "cols", "rows", "format"));

  private static final int CELL_LIMIT = 65_536;
  private static final int DEFAULT_SIDE = 64;
  private static final int TOTALS_BYTES_A_CELL = 128;

  static GridQuery parse(Parameters parameters, long nowMillis) {
    var query =
        new GridQuery(
            parameters.dataset(),
            Scope.parse(parameters),
            TimeRange.parse(parameters, nowMillis),
            side(parameters, "cols"),
            side(parameters, "rows"),
            parameters.oneOf("format", "json", "geojson").equals("geojson"));
    long cells = (long) query.columns * query.rows;
    if (cells > CELL_LIMIT) {
      throw HttpError.badRequest(
          "a grid may have " + CELL_LIMIT + " cells, but cols times rows is " + cells);
    }
    return query;
  }

  private static int side(Parameters parameters, String name) {
    String text = parameters.get(name);
    if (text == null) {
      return DEFAULT_SIDE;
    }
    if (!text.matches("0*[1-9][0-9]{0,8}")) {
      throw HttpError.badRequest(
          name + " must be a whole number from 1 to " + CELL_LIMIT + ", but got " + quote(text));
    }
    return Integer.parseInt(text);
  }

  void serve(Exchange exchange, Service service) {
    exchange.permit.claim(scope, (long) columns * rows);
    exchange.lease.resize((long) columns * rows * TOTALS_BYTES_A_CELL);
    exchange.await(
        service.aggregate(
            dataset, scope.divide(columns, rows, range.edges()), exchange.waitedNanos()),
        answer -> {
          exchange.permit.searched(answer);
          long filled = 0;
          for (Totals part : answer.totals()) {
            for (int cell = 0; cell < part.buckets(); cell++) {
              filled += Long.signum(part.count(cell));
            }
          }
          long textBytes = filled * (geoJson ? 320 : 110);
          exchange.lease.grow(2 * textBytes);
          AnswerBody.reply(
              exchange,
              geoJson ? "application/geo+json" : Json.TYPE,
              textBytes,
              () -> print(answer));
        });
  }

  private byte[] print(Service.Answer answer) {
    Totals cells = Figures.addParts(answer);
    return Json.object(out -> {
      if (geoJson) {
        out.writeStringProperty("type", "FeatureCollection");
      }
      out.writeNumberProperty("cut", answer.cut());
      Figures.write(out, range);
      out.writeNumberProperty("cols", columns).writeNumberProperty("rows", rows);
      out.writeArrayPropertyStart(geoJson ? "features" : "cells");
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
    if (geoJson) {
      out.writeStringProperty("type", "Feature");
      CellOutline.write(out, scope.area().cell(column, columns, row, rows));
      out.writeObjectPropertyStart("properties");
    }
    out.writeNumberProperty("col", column).writeNumberProperty("row", row);
    Figures.write(out, cells, cell);
    if (geoJson) {
      out.writeEndObject();
    }
    out.writeEndObject();
  }
}
