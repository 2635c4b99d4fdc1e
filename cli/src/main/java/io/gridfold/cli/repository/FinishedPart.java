package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import io.gridfold.reading.Hours;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One part of a backup that has no manifest yet. It holds its hours' readings from after one cut up
 * to another, so a later run need only top it up.
 *
 * @param objects by their datasets' ids
 */
record FinishedPart(
    String cluster,
    Hours hours,
    long sinceCut,
    long cut,
    long writer,
    Map<Integer, List<HourObject>> objects) {
  FinishedPart toppedUp(Service.Catalog at, Map<Integer, List<HourObject>> more) {
    return new FinishedPart(
        cluster, hours, sinceCut, at.cut(), at.writerOf(at.cut()), join(List.of(objects, more)));
  }

  static Map<Integer, List<HourObject>> join(List<Map<Integer, List<HourObject>>> parts) {
    var all = new TreeMap<Integer, List<HourObject>>();
    parts.forEach(part ->
        part.forEach((id, some) -> all.computeIfAbsent(id, _ -> new ArrayList<>()).addAll(some)));
    return all;
  }
}
