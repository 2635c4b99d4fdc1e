package io.gridfold.bench.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.api.Test;

class MetricsTest {
  private static Metrics metrics(int scale) {
    return Metrics.parse(
        """
        # TYPE process_cpu_seconds_total counter
        process_cpu_seconds_total %1$d.5
        messages_total{kind="a b"} %1$d.0E1
        messages_total{kind="c"} %1$d
        gridfold_merge_lag_seconds_bucket{le="0.25"} %1$d
        gridfold_merge_lag_seconds_bucket{le="+Inf"} %1$d0
        """
            .formatted(scale));
  }

  @Test
  void countersAreSummedOverLabelsAndTakenSinceTheStart() {
    Metrics gained = metrics(5).since(metrics(2));
    assertEquals(33, gained.value("messages_total"));
    assertEquals(Map.of(0.25, 3.0, Double.POSITIVE_INFINITY, 30.0), gained.mergeLags());
  }

  @Test
  void aRestartedNodeCountsFromItsRestart() {
    assertEquals(22, metrics(2).since(metrics(5)).value("messages_total"));
  }
}
