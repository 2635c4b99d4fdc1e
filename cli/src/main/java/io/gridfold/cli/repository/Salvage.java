package io.gridfold.cli.repository;

import io.gridfold.reading.Hours;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Stands in for the manifest of {@link LostBackups}: the last sound one, with all the objects that
 * they have left. The notes of their parts tell each object's dataset and tags, and the note of the
 * last one's end which datasets still lived. Nothing tells which readings had expired, or whether
 * an object is gone. It writes nothing. One thread uses it.
 */
final class Salvage {
  /** Is of no cluster's history. A restore's marks name its cut, and take no negative one. */
  private static final Sighting UNKNOWN = new Sighting("unknown", new Moment(0, 0), 0, 0, 0);

  private final Repository repository;
  private final Consumer<String> notes;
  private final List<Series> series;

  /** The sizes of the objects that are in no series yet, by their keys. */
  private final NavigableMap<String, Long> left;

  private Salvage(LostBackups lost, Consumer<String> notes) {
    this.notes = notes;
    repository = lost.repository();
    series = new ArrayList<>(lost.last().series());
    left = new TreeMap<>(lost.sizes());
  }

  static Manifest of(LostBackups lost, Consumer<String> notes) throws IOException {
    if (lost.isEmpty()) {
      return lost.last();
    }
    notes.accept(
        ("Salvaging %s. The result may lack some of its readings, and may hold"
                + " others that had been deleted, or had expired.")
            .formatted(lost.names()));
    lost.checkErasures(notes);
    var salvage = new Salvage(lost, notes);
    for (int backup = lost.last().number() + 1; backup <= lost.newest(); backup++) {
      lost.repository().finishedParts(backup).stream()
          .sorted(Comparator.comparingLong(part -> part.upTo().cut()))
          .flatMap(FinishedPart::series)
          .map(one -> one.replacedBy(lost.last().replacements()))
          .forEach(salvage::addNoted);
    }
    lost.repository()
        .endOf(lost.newest(), _ -> {})
        .map(Repository.End::datasets)
        .ifPresent(salvage::judgeBy);
    // The others stand for objects that only earlier backups have.
    lost.last().replacements().values().forEach(one -> salvage.left.remove(one.key()));
    salvage.addUnnoted();
    return Manifest.salvaged(lost.newest(), salvage.series).amendedBy(lost.last());
  }

  private void addNoted(Series described) {
    Series noted = described.only(object -> left.remove(object.key()) != null);
    if (noted.objects().isEmpty()) {
      return;
    }
    series.replaceAll(older -> isOlderNamesake(older, noted) ? older.asDeleted() : older);
    for (int i = series.size() - 1; i >= 0; i--) {
      if (continues(noted, series.get(i))) {
        series.add(series.remove(i).continuedBy(noted));
        return;
      }
    }
    series.add(noted);
  }

  /** Takes the datasets as the last backup saw them, and all others for deleted. */
  private void judgeBy(List<Series> datasets) {
    var living = new ArrayList<Series>();
    for (Series dataset : datasets) {
      Predicate<Series> isOwn = older -> continues(dataset, older);
      living.add(
          dataset.with(
              series.stream().filter(isOwn).flatMap(one -> one.objects().stream()).toList()));
      series.removeIf(isOwn);
    }
    series.replaceAll(Series::asDeleted);
    series.addAll(living);
  }

  /** A cluster gives a name to a second dataset only once the first is deleted. */
  private static boolean isOlderNamesake(Series older, Series later) {
    return hasClusterAndName(older, later) && older.source().id() < later.source().id();
  }

  /** Release 0.5.1 may have saved another history's dataset of that id, with other tags. */
  private static boolean continues(Series later, Series older) {
    return hasClusterAndName(older, later)
        && older.source().id() == later.source().id()
        && !older.deleted()
        && (older.tags().isEmpty() || (later.tags() + ",").startsWith(older.tags() + ","));
  }

  private static boolean hasClusterAndName(Series one, Series other) {
    return one.name().equals(other.name())
        && one.source().cluster().equals(other.source().cluster());
  }

  /** They come first, so that any other series has its way about the retention and the tags. */
  private void addUnnoted() throws IOException {
    var byName = new TreeMap<String, List<HourObject>>();
    for (var object : left.entrySet()) {
      byName
          .computeIfAbsent(Repository.datasetOf(object.getKey()), _ -> new ArrayList<>())
          .add(measure(object.getKey(), object.getValue()));
    }
    byName.forEach((name, objects) -> {
      String id = Series.idFrom(objects.getFirst().key());
      series.addFirst(new Series(id, name, UNKNOWN, false, 0, "", "", "", objects, null));
      notes.accept(
          "Nothing tells the tags of some readings of %s, so they get none. They are the series %s."
              .formatted(name, id));
    });
  }

  /** One that cannot be read stands for its whole hour, and the restore names it in its turn. */
  private HourObject measure(String key, long bytes) throws IOException {
    // No object is written empty, so a first byte must be there.
    HourObject unread =
        object(key, Math.max(bytes, 1), 0, (Repository.hourOf(key) + 1) * Hours.HOUR_MILLIS);
    var times = new LongSummaryStatistics();
    try {
      new ObjectReader(repository, List.of(unread))
          .next(rows ->
              IntStream.range(0, rows.size()).forEach(row -> times.accept(rows.timeMillis()[row])));
    } catch (DamagedObjectException _) {
      return unread;
    }
    return object(key, bytes, times.getCount(), times.getMax() + 1);
  }

  private static HourObject object(String key, long bytes, long rows, long untilMillis) {
    return new HourObject(
        key, Repository.hourOf(key), bytes, rows, 0, 0, untilMillis, 0, 0, HourObject.Fate.LIVING);
  }
}
