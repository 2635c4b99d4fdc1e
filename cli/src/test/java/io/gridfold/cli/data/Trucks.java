package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.client.Gridfold;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Readings of trucks that head west, and the datasets that they go to. */
public record Trucks(TestCluster cluster) {
  public static final String TAGS = "{\"class\":[\"car\",\"truck\"],\"heading\":\"angle\"}";
  public static final String CLASS_ONLY = "{\"class\":[\"car\",\"truck\"]}";

  /** Their times are not spelt as an export's are. */
  public static String csv(int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> "v%d,2023-01-05T08:00:00Z,52.5,13.4,%d,truck,273\n".formatted(n, n))
        .collect(Collectors.joining("", "sensor,time,lat,lon,value,class,heading\n", ""));
  }

  public void declare(String dataset, String tags) {
    client().request("PUT", "/v1/datasets/" + dataset + "/tags", tags);
  }

  public void delete(String dataset) {
    client().request("DELETE", "/v1/datasets/" + dataset, null);
  }

  public void assertHolds(int count, String dataset) throws Exception {
    String path = "/v1/datasets/" + dataset + "/aggregate?where=class:truck,heading:270..275";
    assertEquals(count, cluster.json(0, path).at("/windows/0/count").asInt(), "with their tags");
    assertEquals(count, cluster.totals(0, dataset).get("count").asInt(), "in all");
  }

  public void assertMissing(String dataset) throws Exception {
    assertEquals(404, cluster.get(0, "/v1/datasets/" + dataset + "/tags").statusCode());
  }

  public Gridfold client() {
    return Gridfold.at(List.of(cluster.url(0))).build();
  }
}
