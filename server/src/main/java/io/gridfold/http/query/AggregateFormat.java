package io.gridfold.http.query;

import io.gridfold.http.text.Json;
import io.gridfold.http.text.Parameters;
import io.netty.util.AsciiString;
import java.util.Locale;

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

  /** What {@code format=} says, of these words. The first is the default. */
  static AggregateFormat of(Parameters parameters, String... words) {
    return valueOf(parameters.oneOf("format", words).toUpperCase(Locale.ROOT));
  }
}
