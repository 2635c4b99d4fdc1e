package io.gridfold.bench.http;

import io.gridfold.bench.oracle.Answer;
import io.gridfold.bench.oracle.Totals;
import java.time.Instant;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Reads the API's replies. A reply of another form throws. */
public final class Json {
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .build();

  private Json() {}

  /** One top-level number, without reading further than that. */
  static long number(byte[] body, String name) {
    try (JsonParser parser = MAPPER.createParser(body)) {
      parser.nextToken();
      while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
        boolean found = parser.currentName().equals(name);
        parser.nextToken();
        if (found) {
          return parser.getLongValue();
        }
        parser.skipChildren();
      }
    }
    throw new IllegalArgumentException("the reply has no " + name);
  }

  public static List<Answer.Window> windows(byte[] body) {
    return MAPPER.readTree(body).required("windows").valueStream().map(Json::window).toList();
  }

  private static Answer.Window window(JsonNode json) {
    long count = json.required("count").longValue();
    long sumTenths = tenths(json, "sum");
    JsonNode average = json.required("avg");
    double exact = sumTenths / 10.0 / count;
    if (count == 0 ? !average.isNull() : Math.abs(average.doubleValue() - exact) > exact * 1e-12) {
      throw new IllegalArgumentException("avg is not sum / count in " + json);
    }
    var totals =
        new Totals(
            count,
            sumTenths,
            json.required("min").isNull() ? Totals.EMPTY.minTenths() : tenths(json, "min"),
            json.required("max").isNull() ? Totals.EMPTY.maxTenths() : tenths(json, "max"));
    return new Answer.Window(millis(json, "from"), millis(json, "to"), totals);
  }

  private static long tenths(JsonNode json, String name) {
    return json.required(name).decimalValue().movePointRight(1).longValueExact();
  }

  private static long millis(JsonNode json, String name) {
    return Instant.parse(json.required(name).stringValue()).toEpochMilli();
  }
}
