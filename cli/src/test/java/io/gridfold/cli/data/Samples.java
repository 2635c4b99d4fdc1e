package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.cli.fixture.TestCluster;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Numbered readings. Reading n has the value n, so the totals show a loss or a double count. */
public final class Samples {
  public static final String HEADER = "sensor,time,lat,lon,value\n";
  public static final long START_MILLIS = 1_700_000_000_000L;

  private Samples() {}

  public static String csvRow(int n) {
    return "car-%d,%d,52.%d,13.%d,%d\n".formatted(n % 500, START_MILLIS + n, n % 997, n % 991, n);
  }

  public static String json(int n) {
    return "{\"sensor\":\"car-%d\",\"time\":%d,\"lat\":52.%d,\"lon\":13.%d,\"value\":%d}"
        .formatted(n % 500, START_MILLIS + n, n % 997, n % 991, n);
  }

  public static String csv(int from, int until) {
    return IntStream.range(from, until)
        .mapToObj(Samples::csvRow)
        .collect(Collectors.joining("", HEADER, ""));
  }

  /** The dataset holds readings 0 up to {@code count}, each once. */
  public static void assertHolds(long count, TestCluster cluster, int node, String dataset)
      throws IOException, InterruptedException {
    JsonNode totals = cluster.totals(node, dataset);
    assertEquals(count, totals.get("count").asLong(), totals.toString());
    assertEquals(count * (count - 1) / 2, totals.get("sum").asLong(), totals.toString());
  }
}
