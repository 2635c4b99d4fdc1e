package io.gridfold.bench.http;

import io.gridfold.bench.oracle.Answer;
import io.gridfold.bench.oracle.Totals;
import io.gridfold.bench.workload.Query;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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

  /** The windows of a reply, or of its only region. */
  public static List<Answer.Window> windows(byte[] body) {
    JsonNode reply = MAPPER.readTree(body);
    return windows(reply.has("regions") ? reply.get("regions").required(0) : reply);
  }

  public static List<Answer.Window> windows(JsonNode place) {
    return place.required("windows").valueStream().map(Json::window).toList();
  }

  static List<Answer.Window> cells(byte[] body) {
    JsonNode map = MAPPER.readTree(body);
    return cells(map.required("cells"), millis(map, "from"), millis(map, "to"));
  }

  /** Every cell of a heat map, the empty ones too, row by row from the south-west. */
  static List<Answer.Window> cells(JsonNode listed, long fromMillis, long toMillis) {
    int side = Query.GRID_SIDE;
    var cells = new Answer.Window[side * side];
    var empty = new Answer.Window(fromMillis, toMillis, Totals.EMPTY);
    Arrays.fill(cells, empty);
    for (JsonNode cell : listed) {
      int at =
          Objects.checkIndex(cell.required("row").intValue(), side) * side
              + Objects.checkIndex(cell.required("col").intValue(), side);
      Totals totals = totals(cell);
      if (totals.count() == 0 || !cells[at].equals(empty)) {
        throw new IllegalArgumentException("a cell is empty or listed twice: " + cell);
      }
      cells[at] = new Answer.Window(empty.fromMillis(), empty.toMillis(), totals);
    }
    return List.of(cells);
  }

  static Answer.Window window(JsonNode json) {
    return new Answer.Window(millis(json, "from"), millis(json, "to"), totals(json));
  }

  private static Totals totals(JsonNode json) {
    long count = json.required("count").longValue();
    long sumE6 = millionths(json, "sum");
    JsonNode average = json.required("avg");
    double exact = sumE6 / 1e6 / count;
    if (count == 0 ? !average.isNull() : Math.abs(average.doubleValue() - exact) > exact * 1e-12) {
      throw new IllegalArgumentException("avg is not sum / count in " + json);
    }
    return new Totals(
        count,
        sumE6,
        json.required("min").isNull() ? Totals.EMPTY.minE6() : millionths(json, "min"),
        json.required("max").isNull() ? Totals.EMPTY.maxE6() : millionths(json, "max"));
  }

  private static long millionths(JsonNode json, String name) {
    return json.required(name).decimalValue().movePointRight(6).longValueExact();
  }

  private static long millis(JsonNode json, String name) {
    return Instant.parse(json.required(name).stringValue()).toEpochMilli();
  }
}
