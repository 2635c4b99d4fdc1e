package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigDecimal;
import tools.jackson.databind.JsonNode;

/** Makes distinct readings, and knows what all of them add up to. */
final class Readings {
  private long count;
  private long sum;

  /** The next readings, as a request's body. */
  String next(int rows) {
    var csv = new StringBuilder("sensor,time,lat,lon,value\n");
    for (int row = 0; row < rows; row++, count++) {
      long value = count * 7919 % 1000;
      sum += value;
      csv.append(
          "car-%d,%d,%d.5,%d.25,%d\n"
              .formatted(count % 97, 1_700_000_000_000L + count, count % 80, count % 170, value));
    }
    return csv.toString();
  }

  void assertAllIn(JsonNode window) {
    assertEquals(count, window.get("count").asLong(), window.toString());
    assertEquals(0, BigDecimal.valueOf(sum).compareTo(window.get("sum").decimalValue()));
  }
}
