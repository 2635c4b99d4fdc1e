package io.gridfold.input.text;

import static io.gridfold.input.text.BadInputException.quote;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The {@code crs} that any object may have in GeoJSON of before 2016, and from GDAL and PostGIS to
 * this day. Another system's coordinates may well lie within the ranges, and mean a wrong place.
 */
public final class ReferenceSystem {
  private static final Pattern WGS_84 = Pattern.compile("(?i).*(CRS:?8[34]h?|WGS ?84)");
  private static final Pattern EPSG = Pattern.compile("(?i)(?:.*EPSG.*[:/#])?(\\d+)");

  /** Today's national datums lie within metres of WGS 84. The map page reads the same list. */
  private static final Set<String> NEAR_CODES = codes("/io/gridfold/http/reference-systems.json");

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
    Matcher code = EPSG.matcher(named);
    if (!WGS_84.matcher(named).matches()
        && !(code.matches() && NEAR_CODES.contains(code.group(1)))) {
      throw new BadInputException(
          "the GeoJSON's crs "
              + quote(named)
              + " is not WGS 84; convert it first, as with ogr2ogr -t_srs EPSG:4326");
    }
  }

  private static Set<String> codes(String resource) {
    return JsonMapper.shared()
        .readTree(ReferenceSystem.class.getResourceAsStream(resource))
        .path("codes")
        .valueStream()
        .map(JsonNode::asString)
        .collect(Collectors.toUnmodifiableSet());
  }
}
