package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import io.gridfold.reading.Rows;
import java.io.IOException;
import java.util.ArrayList;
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
import java.util.stream.Collectors;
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

  private final Repository repository;
  private final ClusterState state;
  private final List<Series> judged;

  Lineage(Repository repository, Manifest last, ClusterState state, Consumer<String> notes)
      throws IOException {
    this.repository = repository;
    this.state = state;
    var restores = repository.restores(state.cluster, notes);
    judged = judge(last.series().stream().map(restores).toList());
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
                  current.get(dataset.name()), () -> Series.begin(dataset, now))
              .continued(dataset, now, added.getOrDefault(now.id(), List.of())));
    }
    var all = new ArrayList<Series>();
    for (Series older : judged) {
      Series namesake = current.get(older.name());
      if (namesake == null) {
        all.add(older);
      } else if (!namesake.id().equals(older.id())) {
        boolean inherits =
            !older.deleted() && !older.livesIn(state) && sharesReadings(namesake, older);
        all.add(inherits ? older.withKin(List.of(namesake.source())) : older);
      }
    }
    all.addAll(current.values());
    return judge(all);
  }

  private List<Series> judge(List<Series> all) {
    Map<String, List<Series>> byName = all.stream().collect(Collectors.groupingBy(Series::name));
    return all.stream()
        .map(
            one -> one.deleted() ? one : withHeirs(one, byName.getOrDefault(one.name(), List.of())))
        .map(one -> one.judgedBy(state))
        .toList();
  }

  /**
   * A dataset that stands for a series also stands for those that the series' source stood for,
   * though their readings may have expired long before it was made.
   */
  private static Series withHeirs(Series series, List<Series> namesakes) {
    List<Sighting> known = series.datasets().toList();
    List<Sighting> heirs =
        namesakes.stream()
            .filter(other -> known.stream().anyMatch(other.source()::hasIdOf))
            .flatMap(Series::datasets)
            .filter(one -> known.stream().noneMatch(one::hasIdOf))
            .toList();
    return heirs.isEmpty() ? series : withHeirs(series.withKin(heirs), namesakes);
  }

  /**
   * A restore with a key that may only read leaves no note, and nor does a move by a file. So this
   * looks for readings of the older series in the first and the last hour that both have.
   */
  private boolean sharesReadings(Series current, Series older) throws IOException {
    long leastMillis = Objects.requireNonNull(state.find(current.source())).horizonMillis();
    NavigableSet<Long> shared = hoursOf(current);
    shared.retainAll(hoursOf(older));
    for (long hour : shared.isEmpty() ? shared : List.of(shared.last(), shared.first())) {
      var sample = new HashSet<Reading>();
      Predicate<Rows> takeSample =
          rows ->
              sample.addAll(
                  Reading.allOf(rows).filter(one -> one.timeMillis >= leastMillis).toList());
      if (read(older, hour, takeSample)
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
