package io.gridfold.client;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A row for each sensor that has matching readings, at one cut.
 *
 * @param matched how many rows there were before the query's limit
 */
public record Sensors(long cut, long matched, List<Row> sensors) {
  /** One sensor's totals. */
  public record Row(
      String sensor,
      long count,
      BigDecimal sum,
      double avg,
      BigDecimal min,
      BigDecimal max,
      Last last) {}

  /**
   * Its matching reading with the greatest time.
   *
   * @param tags each of the dataset's, which is null if the reading has none
   */
  public record Last(
      Instant time, double lat, double lon, BigDecimal value, Map<String, @Nullable String> tags) {}
}
