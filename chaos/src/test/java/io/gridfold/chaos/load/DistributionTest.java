package io.gridfold.chaos.load;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.chaos.fleet.Row;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class DistributionTest {
  @Test
  void eachFigureMustBeThatOfTheRows() {
    var rows =
        new Distribution(
            List.of(row(1, 10), row(1, 11), row(1, 13), row(2, 90), row(3, 0), row(4, 20)));
    var right =
        (ObjectNode)
            Api.JSON.readTree(
                """
                {"p1": 0, "p50": 11, "p85": 90, "p100": 90, "sensors": 4,
                 "sensor_median": 11.333333333333334}
                """);
    assertTrue(rows.isShownBy(right));
    for (String figure : right.propertyNames()) {
      assertFalse(rows.isShownBy(right.deepCopy().put(figure, 13)), figure);
    }
  }

  private static Row row(long sensor, long value) {
    return new Row(sensor, value, 0, 0, value * 1_000_000);
  }
}
