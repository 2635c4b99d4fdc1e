package io.gridfold.http;

import io.gridfold.input.Decimals;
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
      polygon(out, cell, cell.westE7(), Area.HALF_TURN_E7);
      polygon(out, cell, -Area.HALF_TURN_E7, cell.eastE7() - Area.TURN_E7);
      out.writeEndArray();
    } else {
      polygon(out, cell, cell.westE7(), cell.eastE7());
    }
    out.writeEndObject();
  }

  private static void polygon(JsonGenerator out, Area cell, long westE7, long eastE7) {
    String west = "[" + Decimals.format(westE7, Decimals.DEGREE_SCALE) + ",";
    String east = "[" + Decimals.format(eastE7, Decimals.DEGREE_SCALE) + ",";
    String south = Decimals.format(cell.southE7(), Decimals.DEGREE_SCALE) + "]";
    String north = Decimals.format(cell.northE7(), Decimals.DEGREE_SCALE) + "]";
    out.writeRawValue(
        "[[" + west + south + "," + east + south + "," + east + north + "," + west + north + ","
            + west + south + "]]");
  }
}
