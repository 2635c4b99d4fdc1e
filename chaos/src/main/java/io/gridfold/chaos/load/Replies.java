package io.gridfold.chaos.load;

import io.gridfold.chaos.history.Part;
import io.gridfold.chaos.history.Part.Summary;
import io.gridfold.chaos.history.Query;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Turns JSON answers into exact numbers. It throws at anything that the API does not allow. */
final class Replies {
  private Replies() {}

  static List<Part> parts(Query query, JsonNode reply) {
    if (query.kind() == Query.Kind.GRID) {
      return reply.required("cells").valueStream().map(cell -> cell(query, cell)).toList();
    }
    return reply.required("windows").valueStream().map(Replies::window).toList();
  }

  private static Part cell(Query query, JsonNode cell) {
    int col = cell.required("col").intValue();
    int row = cell.required("row").intValue();
    require(col >= 0 && col < query.cols() && row >= 0, cell);
    return new Part(query.fromMs(), query.toMs(), row * query.cols() + col, summary(cell));
  }

  private static Part window(JsonNode window) {
    JsonNode to = window.required("to");
    return new Part(
        millis(window.required("from").stringValue()),
        to.isNull() ? Query.OPEN : millis(to.stringValue()),
        0,
        summary(window));
  }

  static long millis(String rfc3339) {
    return Instant.parse(rfc3339).toEpochMilli();
  }

  static Summary summary(JsonNode part) {
    long count = part.required("count").longValue();
    BigDecimal sum = part.required("sum").decimalValue();
    JsonNode avg = part.required("avg");
    JsonNode min = part.required("min");
    JsonNode max = part.required("max");
    if (count == 0) {
      require(sum.signum() == 0 && avg.isNull() && min.isNull() && max.isNull(), part);
      return Summary.EMPTY;
    }
    double mean = sum.doubleValue() / (double) count;
    require(Math.abs(avg.decimalValue().doubleValue() - mean) <= 4 * Math.ulp(mean), part);
    return new Summary(
        count,
        micros(sum),
        micros(min.decimalValue()).longValueExact(),
        micros(max.decimalValue()).longValueExact(),
        0);
  }

  private static BigInteger micros(BigDecimal value) {
    return value.movePointRight(6).toBigIntegerExact();
  }

  static void require(boolean condition, Object part) {
    if (!condition) {
      throw new IllegalArgumentException("inconsistent: " + part);
    }
  }
}
