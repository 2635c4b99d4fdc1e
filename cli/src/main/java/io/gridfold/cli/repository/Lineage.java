package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import io.gridfold.reading.Rows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds out which of a cluster's datasets each series belongs to. It drops no reading. */
final class Lineage {
  private record Reading(String sensor, long timeMillis, int latE7, int lonE7, long valueE6) {
    static Stream<Reading> allOf(Rows rows) {
      return IntStream.range(0, rows.size())
          .mapToObj(row ->
              new Reading(
                  rows.sensor(row),
                  rows.timeMillis()[row],
                  rows.latE7()[row],
                  rows.lonE7()[row],
                  rows.valueE6()[row]));
    }
  }

  private static final int SAMPLE_READINGS = 10_000;

  private final Repository repository;
  private final ClusterState state;
  private final List<Series> judged;
  final Restores restores;

  Lineage(Repository repository, Manifest last, ClusterState state, Consumer<String> notes)
      throws IOException {
    this.repository = repository;
    this.state = state;
    restores = repository.restores(state, last.series(), notes);
    judged = judge(withTargets(last.series()));
  }

  /**
   * The first backup that meets a restore makes its target kin of the whole family. Series that
   * join the family later have nothing to do with that dataset.
   */
  private List<Series> withTargets(List<Series> all) {
    var byFamily = new HashMap<String, List<Sighting>>();
    for (Series series : all) {
      restores.of(series).all().stream()
          .map(Restores.Restore::target)
          .filter(target -> !series.kin().contains(target))
          .forEach(byFamily.computeIfAbsent(series.family(), _ -> new ArrayList<>())::add);
    }
    return all.stream()
        .map(one ->
            one.related(
                one.family(),
                Stream.concat(
                        one.kin().stream(), byFamily.getOrDefault(one.family(), List.of()).stream())
                    .distinct()
                    .toList()))
        .toList();
  }

  /** The last backup's series, each marked as deleted or not. */
  List<Series> judged() {
    return judged;
  }

  /**
   * The same, with one series of each of the cluster's datasets brought up to its cut.
   *
   * @param added the new objects, by their datasets' ids
   */
  List<Series> with(Map<Integer, List<HourObject>> added) throws IOException {
    var current = new LinkedHashMap<String, Series>();
    judged.stream()
        .filter(one -> state.find(one.source()) != null)
        .forEach(one -> current.put(one.name(), one));
    for (Service.DatasetInfo dataset : state.catalog.datasets()) {
      Sighting now = state.sight(dataset);
      current.put(
          dataset.name(),
          Objects.requireNonNullElseGet(
                  current.get(dataset.name()),
                  () -> Series.begin(dataset, state.firstSight(dataset), now))
              .continued(dataset, now, added.getOrDefault(now.id(), List.of())));
    }
    var joining = new HashSet<String>();
    current.values().forEach(one -> joining.add(one.family()));
    for (Series older : judged) {
      if (current.get(older.name()) instanceof Series namesake
          && !joining.contains(older.family())
          && (older.datasets().anyMatch(one -> state.find(one) != null)
              || sharesReadings(namesake, older.only(HourObject::isLiving)))) {
        joining.add(older.family());
      }
    }
    var all = new ArrayList<Series>();
    for (Series older : judged) {
      Series namesake = current.get(older.name());
      if (namesake == null || !joining.contains(older.family())) {
        all.add(older);
      } else if (!namesake.id().equals(older.id())) {
        all.add(older.related(namesake.family(), kinWith(older, namesake.source())));
      }
    }
    all.addAll(current.values());
    return judge(all);
  }

  /**
   * A cluster forgets its oldest moments, and older folders lack the newest. So the first sighting
   * of a dataset stays, and this one replaces the last backup's.
   */
  private List<Sighting> kinWith(Series series, Sighting now) {
    var kin = new ArrayList<>(series.kin());
    series.kin().stream()
        .filter(one -> state.find(one) != null)
        .skip(1)
        .filter(one -> restores.all().stream().noneMatch(restore -> restore.target().equals(one)))
        .forEach(kin::remove);
    return Stream.concat(kin.stream(), Stream.of(now)).distinct().toList();
  }

  private List<Series> judge(List<Series> all) {
    return all.stream().map(one -> one.judgedBy(state, restores)).toList();
  }

  /**
   * A move by a file leaves no note. So this looks for readings of the older series in the first
   * and the last hour that both have.
   */
  private boolean sharesReadings(Series current, Series older) throws IOException {
    long leastMillis = Objects.requireNonNull(state.find(current.source())).horizonMillis();
    NavigableSet<Long> shared = hoursOf(current);
    shared.retainAll(hoursOf(older));
    for (long hour : shared.isEmpty() ? shared : List.of(shared.last(), shared.first())) {
      var sample = new HashSet<Reading>();
      var _ =
          read(
              older,
              hour,
              rows -> {
                Reading.allOf(rows)
                    .filter(one -> one.timeMillis >= leastMillis)
                    .forEach(sample::add);
                return sample.size() >= SAMPLE_READINGS;
              });
      if (!sample.isEmpty()
          && read(current, hour, rows -> Reading.allOf(rows).anyMatch(sample::contains))) {
        return true;
      }
    }
    return false;
  }

  private static NavigableSet<Long> hoursOf(Series series) {
    return new TreeSet<>(series.objects().stream().map(HourObject::hour).toList());
  }

  /** Reads an hour until some rows pass a test, and says whether any have. */
  private boolean read(Series series, long hour, Predicate<Rows> test) throws IOException {
    List<HourObject> objects = series.objects().stream().filter(one -> one.hour() == hour).toList();
    var reader = new ObjectReader(repository, objects);
    var passed = new AtomicBoolean();
    for (int i = 0; i < objects.size() && !passed.get(); i++) {
      try {
        reader.next(rows -> passed.set(passed.get() || test.test(rows)));
      } catch (DamagedObjectException _) {
        // It proves nothing, and the scrub reports it in its turn.
      }
    }
    return passed.get();
  }
}
