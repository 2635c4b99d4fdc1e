package io.gridfold.cli.repository;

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
 * @param mends whether it has only some of those readings, to replace damaged objects
 * @param objects by their datasets' ids
 */
record FinishedPart(
    String cluster,
    Hours hours,
    boolean mends,
    Moment since,
    Moment upTo,
    Map<Integer, List<HourObject>> objects) {
  static FinishedPart empty(String cluster, Hours hours, Moment since) {
    return new FinishedPart(cluster, hours, false, since, since, Map.of());
  }

  FinishedPart toppedUp(Moment later, Map<Integer, List<HourObject>> more) {
    return new FinishedPart(cluster, hours, mends, since, later, join(List.of(objects, more)));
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
