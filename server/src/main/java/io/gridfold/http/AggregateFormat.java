package io.gridfold.http;

import io.netty.util.AsciiString;

/** The forms of an aggregate's reply. */
enum AggregateFormat {
  JSON(Json.TYPE),
  CSV(AsciiString.cached("text/csv; charset=utf-8")),
  GEOJSON(AsciiString.cached("application/geo+json"));

  @SuppressWarnings("ImmutableEnumChecker") // nobody changes its bytes
  final AsciiString type;

  AggregateFormat(AsciiString type) {
    this.type = type;
  }

  static AggregateFormat parse(Parameters parameters) {
    return switch (parameters.oneOf("format", "json", "csv", "geojson")) {
      case "csv" -> CSV;
      case "geojson" -> GEOJSON;
      default -> JSON;
    };
  }
}
