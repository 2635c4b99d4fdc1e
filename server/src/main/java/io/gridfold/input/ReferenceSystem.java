package io.gridfold.input;

import static io.gridfold.input.BadInputException.quote;

import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The {@code crs} that any object may have in GeoJSON of before 2016, and from GDAL and PostGIS to
 * this day. Another system's coordinates may well lie within the ranges, and mean a wrong place.
 */
public final class ReferenceSystem {
  /** WGS 84, and the European and American datums that lie within two metres of it. */
  private static final Pattern WGS_84 =
      Pattern.compile("(?i).*(CRS:?84h?|WGS ?84)|(.*EPSG.*[:/#])?(4326|4979|4258|4269)");

  private static final Set<String> NAMING_KEYS = Set.of("crs", "name", "code", "href");

  private ReferenceSystem() {}

  /** Reads the current value to its end, and then throws {@link BadInputException} if need be. */
  public static void requireWgs84(JsonParser parser) {
    if (parser.currentToken() == JsonToken.VALUE_NULL) {
      return;
    }
    String named = "";
    for (int depth = 0; ; parser.nextToken()) {
      JsonToken token = parser.currentToken();
      if (token.isScalarValue()
          && parser.currentName() instanceof String key
          && NAMING_KEYS.contains(key)) {
        named = BadInputException.printable(parser.getString(), 100);
      }
      depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      if (depth == 0) {
        break;
      }
    }
    if (!WGS_84.matcher(named).matches()) {
      throw new BadInputException(
          "the GeoJSON's crs "
              + quote(named)
              + " is not WGS 84; convert it first, as with ogr2ogr -t_srs EPSG:4326");
    }
  }
}
