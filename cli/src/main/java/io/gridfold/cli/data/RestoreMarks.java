package io.gridfold.cli.data;

import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import io.gridfold.input.TagsJson;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Tags;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Has a cluster refuse queries of the times that a restore has yet to load. One thread uses it. */
final class RestoreMarks {
  /** So many fit in a request's line. */
  static final int MOST_PERIODS = 64;

  private final Gridfold client;
  private final Listing listing;
  private final Map<String, Periods> missing;

  /** For some datasets, whether this restore or an earlier one has made them. */
  RestoreMarks(Gridfold client, Listing listing, Set<String> datasets) {
    this.client = client;
    this.listing = listing;
    missing = new TreeMap<>(listing.unrestored());
    missing.keySet().retainAll(datasets);
  }

  /**
   * Creates a dataset that lacks some times. It does nothing until every node has been upgraded.
   */
  static void begin(
      Gridfold client, String dataset, Retention retention, Tags tags, Periods times) {
    if (times.isEmpty()) {
      return;
    }
    String path =
        path(dataset, times)
            + (retention.isForever() ? "" : "&retention=" + retention.millis() + "ms");
    try {
      RestoreCommand.persist(() -> client.request("PUT", path, TagsJson.write(tags).toString()));
    } catch (GridfoldException e) {
      if (e.status() != 404) {
        throw e;
      }
    }
  }

  /** Takes each dataset's times of which the cluster has acknowledged every reading. */
  void onWhole(Function<String, Periods> times) {
    missing.replaceAll((dataset, before) -> {
      Periods whole = times.apply(dataset);
      if (!before.within(whole).isEmpty()) {
        RestoreCommand.persist(() ->
            client.request("DELETE", path(dataset, whole) + "&id=" + listing.id(dataset), null));
      }
      return before.minus(whole);
    });
  }

  private static String path(String dataset, Periods times) {
    return Query.of(dataset).path("restore") + "?times=" + times.text();
  }
}
