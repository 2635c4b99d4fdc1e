package io.gridfold.chaos.load;

import io.gridfold.chaos.fleet.Row;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** The percentiles and the sensors of some rows, by brute force. */
record Distribution(List<Row> rows) {
  private static final List<Integer> PERCENTILES = List.of(1, 50, 85, 100);

  static final String PARAMETERS =
      PERCENTILES.stream()
          .map(String::valueOf)
          .collect(Collectors.joining(",", "&with=sensors&percentiles=", ""));

  /** Whether a window that was asked for with those parameters has their figures. */
  boolean isShownBy(JsonNode window) {
    long[] valuesE6 = rows.stream().mapToLong(Row::valueE6).sorted().toArray();
    for (int percentile : PERCENTILES) {
      JsonNode shown = window.required("p" + percentile);
      int rank = Math.ceilDiv(percentile * valuesE6.length, 100);
      if (rank == 0
          ? !shown.isNull()
          : shown.decimalValue().compareTo(BigDecimal.valueOf(valuesE6[rank - 1], 6)) != 0) {
        return false;
      }
    }
    List<Double> averages =
        rows.stream().collect(Collectors.groupingBy(Row::sensor)).values().stream()
            .map(Distribution::average)
            .sorted()
            .toList();
    JsonNode median = window.required("sensor_median");
    return window.required("sensors").intValue() == averages.size()
        && (averages.isEmpty()
            ? median.isNull()
            : median.doubleValue() == averages.get((averages.size() - 1) / 2));
  }

  private static double average(List<Row> some) {
    return some.stream()
        .map(row -> BigDecimal.valueOf(row.valueE6(), 6))
        .reduce(BigDecimal.ZERO, BigDecimal::add)
        .divide(BigDecimal.valueOf(some.size()), new MathContext(100))
        .doubleValue();
  }
}
