package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import io.gridfold.reading.Periods;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The restores in one cluster's history. Only they show which objects a dataset got. */
record Restores(List<Restore> all) {
  static final Restores NONE = new Restores(List.of());

  /**
   * What one restore has noted of one dataset.
   *
   * @param series the ids of those that it fills the dataset from
   * @param keys the objects of which it wants every reading
   * @param partly by the keys of the other objects that it wants readings of, their times as text
   * @param loaded whether the dataset has acknowledged every one of those, and dropped none
   * @param newestBackup the repository's at that time
   */
  record Restore(
      Sighting target,
      Set<String> series,
      Set<String> keys,
      Map<String, String> partly,
      boolean loaded,
      int newestBackup) {
    /** One that is about to load these times of some series. */
    static Restore begun(
        Sighting target, List<Series> chosen, long fromMillis, long untilMillis, int newestBackup) {
      var partly = new TreeMap<String, String>();
      for (Series series : chosen) {
        for (HourObject object : series.objects()) {
          Periods times = object.times().within(Periods.of(fromMillis, untilMillis));
          if (!times.isEmpty() && !object.isWithin(fromMillis, untilMillis)) {
            partly.put(object.key(), times.text());
          }
        }
      }
      Restore whole =
          of(
              target,
              chosen.stream().map(one -> one.within(fromMillis, untilMillis)).toList(),
              false,
              newestBackup);
      return new Restore(target, whole.series, whole.keys, partly, false, newestBackup);
    }

    static Restore of(Sighting target, List<Series> chosen, boolean loaded, int newestBackup) {
      return new Restore(
          target,
          chosen.stream().map(Series::id).collect(Collectors.toSet()),
          chosen.stream()
              .flatMap(one -> one.objects().stream())

              // A plain restore does not load what is set aside.
              .filter(object -> !loaded || object.asideMillis() == 0)
              .map(HourObject::key)
              .collect(Collectors.toSet()),
          Map.of(),
          loaded,
          newestBackup);
    }

    /** The times of an object that it wants. */
    Periods timesOf(HourObject object) {
      return keys.contains(object.key())
          ? object.times()
          : Periods.parse(partly.getOrDefault(object.key(), ""));
    }

    /** If a series has grown since, its cluster was not lost, and the target is only a copy. */
    private Restore seenFrom(Series one) {
      return one.objects().stream()
              .anyMatch(object -> Repository.backupOf(object.key()) > newestBackup)
          ? new Restore(target, series, keys, partly, false, newestBackup)
          : this;
    }
  }

  Restores of(Series series) {
    return new Restores(
        all.stream()
            .filter(one -> one.series.contains(series.id()))
            .map(one -> one.seenFrom(series))
            .toList());
  }

  /** Those whose datasets the cluster still has. */
  Restores living(ClusterState state) {
    return new Restores(all.stream().filter(one -> state.find(one.target) != null).toList());
  }

  /** The last moment at which a dataset is proven to have had all of an object's readings. */
  Optional<Sighting> loaded(HourObject object) {
    return all.stream()
        .filter(one -> one.loaded && one.keys.contains(object.key()))
        .map(Restore::target)
        .max(Sighting.ORDER);
  }

  /** The times of an object that a living dataset has asked for, and not dropped since. */
  Periods askedTimes(HourObject object, Service.DatasetInfo dataset) {
    return all.stream()
        .map(one ->
            one.timesOf(object)
                .minus(
                    Periods.of(
                        0,
                        Math.max(
                            one.target.horizonMillis(),
                            ClusterState.droppedBefore(dataset, one.target.lastFall())))))
        .reduce(Periods.NONE, Periods::plus);
  }

  /** The last moment at which an object was asked for. */
  Optional<Sighting> asked(HourObject object) {
    return all.stream()
        .filter(one -> one.keys.contains(object.key()))
        .map(Restore::target)
        .max(Sighting.ORDER);
  }
}
