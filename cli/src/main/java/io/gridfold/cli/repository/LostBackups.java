package io.gridfold.cli.repository;

import io.gridfold.reading.Hours;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The backups after the newest manifest, of which only the objects are left. These may be the only
 * copies of their readings, so the next backup takes them in. Only a run that is proven not to have
 * ended is no such backup.
 *
 * @param newest the last that has a manifest, or 0
 * @param lastEnded the last that has noted its end, or 0
 * @param sizes their objects', by key
 */
record LostBackups(
    Repository repository, int newest, int lastEnded, NavigableMap<String, Long> sizes) {
  /** Is of no cluster's history. A restore's marks name its cut, and take no negative one. */
  private static final Sighting UNKNOWN = new Sighting("unknown", new Moment(0, 0), 0, 0, 0);

  private record Source(Sighting first, String name) {}

  static LostBackups in(Repository repository) throws IOException {
    // In this order, since a run notes its start before its objects and its end after its manifest.
    var sizes = new TreeMap<>(repository.objectSizes());
    var unended = repository.unendedRuns();
    int lastEnded = repository.lastEndedRun();
    int newest = repository.newestBackup();
    sizes
        .keySet()
        .removeIf(key ->
            Repository.backupOf(key) <= newest || unended.contains(Repository.backupOf(key)));
    var lost = new LostBackups(repository, newest, lastEnded, sizes);
    for (int backup : lost.numbers()) {
      if (repository.hasPartOfFirstFormat(backup)) {
        sizes.keySet().removeIf(key -> Repository.backupOf(key) == backup);
      }
    }
    if (newest == 0 && lost.numbers().higher(1) != null) {
      throw new IOException(
          repository + " has lost its manifests. Put them back, or back up to another place");
    }
    return lost;
  }

  private TreeSet<Integer> numbers() {
    return new TreeSet<>(sizes.keySet().stream().map(Repository::backupOf).toList());
  }

  /** It is past theirs, so that none of their objects passes for the next run's. */
  int nextNumber() {
    return 1 + numbers().stream().reduce(Math.max(newest, lastEnded), Math::max);
  }

  /** The newest manifest, with their objects too, and the keep of the last of them. */
  Manifest addTo(Manifest last, Consumer<String> notes) throws IOException {
    var left = new TreeMap<>(sizes);
    var older = new ArrayList<>(last.series());
    var noted = new LinkedHashMap<Source, Series>();
    for (int backup : numbers()) {
      notes.accept(
          "Backup %d has left objects but no manifest. Their readings stay.".formatted(backup));
      var parts = new ArrayList<>(repository.finishedParts(backup));
      parts.sort(Comparator.comparingLong(part -> part.upTo().cut()));
      for (FinishedPart part : parts) {
        for (Series described : part.series().toList()) {
          Series one = described.only(object -> left.remove(object.key()) != null);
          Series before = earlierOf(one, last).orElse(null);
          if (before != null && before.source().at().equals(part.since())) {
            older.replaceAll(
                other -> other.id().equals(before.id()) ? other.continuedBy(one) : other);
          } else {
            noted.merge(
                new Source(one.first(), one.name()),
                before == null ? one : one.related(before.family(), before.kin()),
                Series::continuedBy);
          }
        }
      }
    }
    var byName = new TreeMap<String, List<HourObject>>();
    for (String key : left.keySet()) {
      if (measure(key, notes).orElse(null) instanceof HourObject object) {
        byName.computeIfAbsent(Repository.datasetOf(key), _ -> new ArrayList<>()).add(object);
      }
    }
    var all = new ArrayList<Series>();
    byName.forEach((name, objects) -> {
      Series aside = unnoted(name, objects, last);
      all.add(aside);
      notes.accept(
          "Nothing tells the dataset or the tags of that backup's readings of %1$s, so a plain restore leaves them out. They stay until a backup is given --purge %1$s, and restore loads them with --series %2$s."
              .formatted(name, aside.id()));
    });
    all.addAll(older);
    noted.values().stream().filter(one -> !one.objects().isEmpty()).forEach(all::add);
    long keepMillis = last.keepMillis();
    return last.with(
        lastEnded > newest ? repository.keepOfRun(lastEnded).orElse(keepMillis) : keepMillis, all);
  }

  /** The series of a noted one's dataset, or of one that had its id in another history. */
  private static Optional<Series> earlierOf(Series noted, Manifest last) {
    return last.series().reversed().stream()
        .filter(one ->
            one.name().equals(noted.name())
                && one.source().cluster().equals(noted.source().cluster())
                && one.source().id() == noted.source().id())
        .findFirst();
  }

  /**
   * They are set aside, since their dataset may have been deleted. They age as did the one that had
   * their name in the backup before.
   */
  private static Series unnoted(String name, List<HourObject> objects, Manifest last) {
    long retentionMillis =
        last.series().reversed().stream()
            .filter(one -> one.name().equals(name) && !one.deleted())
            .findFirst()
            .map(Series::retentionMillis)
            .orElse(0L);
    String id = Series.idFrom(Repository.randomName());
    return new Series(
        id, name, id, UNKNOWN, UNKNOWN, List.of(), true, retentionMillis, "", "", "", objects);
  }

  /** Nothing if it is damaged, as a killed run leaves one in a folder. */
  private Optional<HourObject> measure(String key, Consumer<String> notes) throws IOException {
    HourObject unread = object(key, 0, (Repository.hourOf(key) + 1) * Hours.HOUR_MILLIS);
    var times = new LongSummaryStatistics();
    try {
      new ObjectReader(repository, List.of(unread))
          .next(rows ->
              IntStream.range(0, rows.size()).forEach(row -> times.accept(rows.timeMillis()[row])));
    } catch (DamagedObjectException e) {
      if (e.mayPass()) {
        // The scrub reports it in its turn.
        return Optional.of(unread);
      }
      notes.accept(e.getMessage() + ". It is left out.");
      return Optional.empty();
    }
    return times.getCount() == 0
        ? Optional.empty()
        : Optional.of(object(key, times.getCount(), times.getMax() + 1));
  }

  private HourObject object(String key, long rows, long untilMillis) {
    return new HourObject(
        key,
        Repository.hourOf(key),
        sizes.getOrDefault(key, 0L),
        rows,
        0,
        0,
        untilMillis,
        0,
        0,
        HourObject.Fate.SET_ASIDE);
  }
}
