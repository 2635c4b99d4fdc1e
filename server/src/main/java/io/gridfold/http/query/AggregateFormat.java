package io.gridfold.http.query;

import io.gridfold.http.text.Json;
import io.netty.util.AsciiString;

/** The forms of the reply to an aggregate or a grid. */
public enum AggregateFormat {
  JSON(Json.TYPE),
  CSV(AsciiString.cached("text/csv; charset=utf-8")),
  GEOJSON(AsciiString.cached("application/geo+json")),
  PROMETHEUS(AsciiString.cached("text/plain; version=0.0.4; charset=utf-8"));

  @SuppressWarnings("ImmutableEnumChecker")
  public // nobody changes its bytes
  final AsciiString type;

  AggregateFormat(AsciiString type) {
    this.type = type;
  }

  static AggregateFormat named(String word) {
    return switch (word) {
      case "prometheus" -> PROMETHEUS;
      case "csv" -> CSV;
      case "geojson" -> GEOJSON;
      default -> JSON;
    };
  }
}
