package io.gridfold.cli.repository;

import io.gridfold.reading.Hours;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;

/** A manifest as release 0.5.0 wrote it, when a series had no id of its own. */
record FirstFormat(
    int format,
    String cluster,
    long cut,
    long writer,
    String madeAt,
    long keepMillis,
    List<OldSeries> series) {
  record OldSeries(
      String cluster,
      Moment savedAt,
      int id,
      String name,
      long retentionMillis,
      String tags,
      int lastFall,
      List<OldObject> objects) {
    Sighting source() {
      return new Sighting(cluster, savedAt, id, lastFall, 0);
    }
  }

  record OldObject(String key, long hour, long bytes, long rows, long fromMillis) {}

  /** Begins the ids of the series that were begun in this format. */
  private static final String MARK = "v1-";

  Manifest asManifest(int number) {
    var all = new ArrayList<Series>();
    var seen = new HashMap<String, Integer>();
    for (OldSeries old : series) {
      // Two histories of one cluster may have the same dataset.
      String dataset = old.cluster + "/" + old.id + "/" + old.name;
      all.add(
          new Series(
              MARK + Series.idFrom(dataset + "/" + seen.merge(dataset, 1, Integer::sum)),
              old.name,
              old.source(),
              false,
              old.retentionMillis,
              old.tags,
              "",
              "",
              old.objects.stream()
                  .map(one ->
                      new HourObject(
                          one.key,
                          one.hour,
                          one.bytes,
                          one.rows,
                          one.fromMillis,
                          0,
                          (one.hour + 1) * Hours.HOUR_MILLIS,
                          0,
                          old.lastFall,
                          HourObject.Fate.LIVING))
                  .toList(),
              null));
    }
    return new Manifest(
        format, number, cluster, cut, writer, madeAt, keepMillis, all, "", Set.of());
  }
}
