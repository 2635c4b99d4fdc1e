package io.gridfold.cli.repository;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The restores in one cluster's history. Only they show which objects a dataset got. */
record Restores(List<Restore> all) {
  static final Restores NONE = new Restores(List.of());

  /**
   * What one restore has noted of one dataset.
   *
   * @param series the ids of those that it fills the dataset from
   * @param keys the objects of which it wants every reading
   * @param loaded whether the dataset has acknowledged every one of those, and dropped none
   * @param newestBackup the repository's at that time
   */
  record Restore(
      Sighting target, Set<String> series, Set<String> keys, boolean loaded, int newestBackup) {
    /** One that is about to load these times of some series. */
    static Restore begun(
        Sighting target, List<Series> chosen, long fromMillis, long untilMillis, int newestBackup) {
      return of(
          target,
          chosen.stream().map(one -> one.within(fromMillis, untilMillis)).toList(),
          false,
          newestBackup);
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
          loaded,
          newestBackup);
    }

    /** If a series has grown since, its cluster was not lost, and the target is only a copy. */
    private Restore seenFrom(Series one) {
      return one.objects().stream()
              .anyMatch(object -> Repository.backupOf(object.key()) > newestBackup)
          ? new Restore(target, series, keys, false, newestBackup)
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

  /** The last moment at which an object was asked for. */
  Optional<Sighting> asked(HourObject object) {
    return all.stream()
        .filter(one -> one.keys.contains(object.key()))
        .map(Restore::target)
        .max(Sighting.ORDER);
  }
}
