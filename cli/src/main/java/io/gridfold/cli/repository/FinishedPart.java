package io.gridfold.cli.repository;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.gridfold.api.Service;
import io.gridfold.reading.Hours;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One part of a backup that has no manifest yet. It holds its hours' readings from after one cut up
 * to another, so a later run need only top it up.
 *
 * @param mends whether it has only some of those readings, for the hours of damaged objects
 * @param objects by their datasets' ids
 * @param datasets a series with no objects for each of those, in case the manifest is lost
 */
record FinishedPart(
    String cluster,
    Hours hours,
    boolean mends,
    Moment since,
    Moment upTo,
    Map<Integer, List<HourObject>> objects,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Integer, Series> datasets) {
  static FinishedPart empty(String cluster, Hours hours, Moment since) {
    return new FinishedPart(cluster, hours, false, since, since, Map.of(), Map.of());
  }

  FinishedPart toppedUp(ClusterState state, Map<Integer, List<HourObject>> more) {
    Map<Integer, List<HourObject>> all = join(List.of(objects, more));
    var described = new TreeMap<>(datasets);
    for (Service.DatasetInfo dataset : state.catalog.datasets()) {
      if (all.containsKey(state.idOf(dataset))) {
        Sighting now = state.sight(dataset);
        described.put(now.id(), Series.of(dataset, now, List.of()));
      }
    }
    return new FinishedPart(cluster, hours, mends, since, state.moment, all, described);
  }

  /** Its objects, each dataset's as a series. */
  Stream<Series> series() {
    return datasets.entrySet().stream()
        .map(one -> one.getValue().with(objects.getOrDefault(one.getKey(), List.of())));
  }

  Stream<HourObject> allObjects() {
    return objects.values().stream().flatMap(List::stream);
  }

  static Map<Integer, List<HourObject>> join(List<Map<Integer, List<HourObject>>> parts) {
    var all = new TreeMap<Integer, List<HourObject>>();
    parts.forEach(part ->
        part.forEach((id, some) -> all.computeIfAbsent(id, _ -> new ArrayList<>()).addAll(some)));
    return all;
  }
}
