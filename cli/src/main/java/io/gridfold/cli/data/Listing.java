package io.gridfold.cli.data;

import io.gridfold.client.Gridfold;
import io.gridfold.reading.Unrestored;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** A cluster's datasets at one cut, by name. */
record Listing(
    Map<String, Retention> retentions,
    Map<String, String> ids,
    Map<String, Long> horizons,
    Map<String, Unrestored> unrestored) {
  static final Listing NONE = new Listing(Map.of(), Map.of(), Map.of(), Map.of());

  static Listing of(Gridfold client) {
    var listing = new Listing(new TreeMap<>(), new HashMap<>(), new HashMap<>(), new HashMap<>());
    for (JsonNode dataset : client.request("GET", "/v1/datasets", null).path("datasets")) {
      String name = dataset.path("name").asString();
      listing.retentions.put(name, new Retention(dataset.path("retention_ms").asLong()));
      listing.horizons.put(name, dataset.path("horizon_ms").asLong());
      listing.unrestored.put(name, Unrestored.parse(dataset.path("unrestored").asString("")));
      listing.ids.put(name, dataset.path("id").asString());
    }
    return listing;
  }

  String id(String name) {
    return ids.getOrDefault(name, "");
  }

  Unrestored marks(String name) {
    return unrestored.getOrDefault(name, Unrestored.NONE);
  }

  /** Fails if one of these is gone, or is not the dataset that an earlier listing had. */
  void requireSame(Collection<String> names, Listing earlier) {
    for (String name : names) {
      if (!ids.containsKey(name)
          || (earlier.ids.containsKey(name) && !id(name).equals(earlier.id(name)))) {
        throw new IllegalStateException("the dataset " + name + " was deleted during the restore");
      }
    }
  }
}
