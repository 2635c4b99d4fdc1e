package io.gridfold.cli.data;

import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import io.gridfold.input.text.Decimals;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Unrestored;
import java.time.Instant;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Knows an export with no seal by its source: a dataset with its tags and its first reading. */
final class ExportSources {
  private ExportSources() {}

  /**
   * What the token may not read, a proxy does not pass or a restore has yet to load shows nothing.
   */
  static boolean anyHolds(Gridfold cluster, List<String> tags, Rows first) {
    try {
      return first.size() > 0
          && cluster
              .request("GET", "/v1/datasets", null)
              .path("datasets")
              .valueStream()
              .filter(dataset -> tags.stream().allMatch(dataset.path("tags")::has))
              .filter(dataset -> isRestoredAt(dataset, first.timeMillis()[0]))
              .map(dataset -> about(dataset.path("name").asString(), first))
              .anyMatch(query -> cluster.aggregate(query).windows().getFirst().count() > 0);
    } catch (GridfoldException e) {
      if (e.isTransient()) {
        throw e;
      }
      return false;
    }
  }

  private static boolean isRestoredAt(JsonNode dataset, long timeMillis) {
    return Unrestored.parse(dataset.path("unrestored").asString(""))
        .all()
        .within(Periods.of(timeMillis, timeMillis + 1))
        .isEmpty();
  }

  private static Query about(String dataset, Rows first) {
    double lon = first.lonE7()[0] / 1e7;
    double lat = first.latE7()[0] / 1e7;
    Instant time = Instant.ofEpochMilli(first.timeMillis()[0]);
    String value = Decimals.value(first.valueE6()[0]);
    return Query.of(dataset)
        .box(lon, lat, lon, lat)
        .between(time, time.plusMillis(1))
        .with("min_value", value)
        .with("max_value", value);
  }
}
