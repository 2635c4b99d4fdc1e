package io.gridfold.http.query;

import io.gridfold.http.text.Area;
import io.gridfold.input.text.Decimals;
import io.gridfold.region.Extent;
import tools.jackson.core.JsonGenerator;

/** Prints a grid's cell as a GeoJSON geometry, cut in two at the antimeridian as RFC 7946 asks. */
final class CellOutline {
  private CellOutline() {}

  static void write(JsonGenerator out, Area cell) {
    out.writeObjectPropertyStart("geometry");
    out.writeStringProperty("type", cell.crosses() ? "MultiPolygon" : "Polygon");
    out.writeName("coordinates");
    if (cell.crosses()) {
      out.writeStartArray();
      polygon(out, cell, cell.westE7(), Extent.HALF_TURN);
      polygon(out, cell, -Extent.HALF_TURN, cell.eastE7() - Extent.TURN);
      out.writeEndArray();
    } else {
      polygon(out, cell, cell.westE7(), cell.eastE7());
    }
    out.writeEndObject();
  }

  private static void polygon(JsonGenerator out, Area cell, long westE7, long eastE7) {
    String west = "[" + Decimals.degrees(westE7) + ",";
    String east = "[" + Decimals.degrees(eastE7) + ",";
    String south = Decimals.degrees(cell.southE7()) + "]";
    String north = Decimals.degrees(cell.northE7()) + "]";
    out.writeRawValue(
        "[[" + west + south + "," + east + south + "," + east + north + "," + west + north + ","
            + west + south + "]]");
  }
}
