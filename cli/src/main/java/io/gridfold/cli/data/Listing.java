package io.gridfold.cli.data;

import io.gridfold.client.Gridfold;
import io.gridfold.input.StoredReadings;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** A cluster's datasets at one cut, by name. */
record Listing(Map<String, Retention> retentions, Map<String, String> ids) {
  static Listing of(Gridfold client) {
    var listing = new Listing(new TreeMap<>(), new HashMap<>());
    for (JsonNode dataset : client.request("GET", "/v1/datasets", null).path("datasets")) {
      String name = dataset.path("name").asString();
      listing.retentions.put(name, new Retention(dataset.path("retention_ms").asLong()));
      if (dataset.has("id")) {
        listing.ids.put(name, dataset.path("id").asString());
      }
    }
    return listing;
  }

  String id(String name) {
    return ids.getOrDefault(name, StoredReadings.ANY_ID);
  }

  /** Fails if one of these is gone, or is not the dataset that an earlier listing had. */
  void requireSame(Collection<String> names, Listing earlier) {
    for (String name : names) {
      boolean comparable = ids.containsKey(name) && earlier.ids.containsKey(name);
      if (!retentions.containsKey(name) || (comparable && !id(name).equals(earlier.id(name)))) {
        throw new IllegalStateException("the dataset " + name + " was deleted during the restore");
      }
    }
  }
}
