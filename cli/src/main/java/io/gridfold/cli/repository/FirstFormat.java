package io.gridfold.cli.repository;

import io.gridfold.reading.Hours;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  /** A restore's note, with the ids of the datasets that it began to fill, by their names. */
  record Note(Moment at, Map<String, String> ids) {
    List<Restores.Restore> restores(List<Series> all, String cluster) {
      return all.stream()
          .flatMap(series ->
              targetOf(series, cluster)
                  .map(target -> Restores.Restore.of(target, List.of(series), false, 0))
                  .stream())
          .toList();
    }

    /** It filled them from the series of those names, but not from one that was begun later. */
    private Optional<Sighting> targetOf(Series series, String cluster) {
      Sighting source = series.source();
      return Optional.ofNullable(ids.get(series.name()))
          .map(Integer::parseInt)
          .filter(id -> !source.cluster().equals(cluster) || source.id() <= id)
          .filter(_ -> series.id().startsWith(MARK))
          .map(id -> new Sighting(cluster, at, id, 0, 0));
    }
  }

  /** Begins the ids of the series that were begun in this format. */
  private static final String MARK = "v1-";

  Manifest asManifest(int number) {
    var all = new ArrayList<Series>();
    var seen = new HashMap<String, Integer>();
    for (OldSeries old : series) {
      // Two histories of one cluster may have the same dataset.
      String dataset = old.cluster + "/" + old.id + "/" + old.name;
      // That release took all series of one name for one dataset.
      List<Sighting> kin =
          series.stream()
              .skip(all.size() + 1L)
              .filter(one -> one.name.equals(old.name))
              .map(OldSeries::source)
              .toList();
      all.add(
          new Series(
              MARK + Series.idFrom(dataset + "/" + seen.merge(dataset, 1, Integer::sum)),
              old.name,
              MARK + old.name,
              old.source(),
              old.source(),
              kin,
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
                  .toList()));
    }
    return new Manifest(
        Manifest.FORMAT, number, cluster, cut, writer, madeAt, keepMillis, all, "", Set.of());
  }
}
