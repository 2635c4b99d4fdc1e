package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import io.gridfold.cli.repository.HourObject.Fate;
import io.gridfold.reading.Box;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a repository holds of one dataset. A later dataset of that name has another series.
 *
 * @param id the same in every manifest
 * @param source the dataset, at the cut up to which the objects have its readings
 * @param deleted whether a plain restore leaves all of it out
 * @param tags what the rows' codes mean, as {@link io.gridfold.reading.Tags#text} gives it
 * @param unrestored what its source had yet to get from a restore, as {@link
 *     io.gridfold.reading.Unrestored#text} gives it
 * @param quantity its source's, as {@link Service.DatasetInfo} has it
 * @param trimmedMillis readings have aged out of it only before this. Where a release before 0.6.1
 *     has not said so, it is the start of its oldest object
 */
public record Series(
    String id,
    String name,
    Sighting source,
    boolean deleted,
    long retentionMillis,
    String tags,
    String unrestored,
    String quantity,
    List<HourObject> objects,
    @Nullable Long trimmedMillis) {
  public Series {
    if (trimmedMillis == null) {
      trimmedMillis = startOf(objects.stream());
    }
  }

  static Series of(Service.DatasetInfo dataset, Sighting source, List<HourObject> objects) {
    return new Series(
        idFrom(Repository.randomName()),
        dataset.name(),
        source,
        false,
        dataset.retentionMillis(),
        dataset.tags().text(),
        dataset.unrestored().text(),
        dataset.quantity(),
        objects,
        0L);
  }

  /** Short enough to type. */
  static String idFrom(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString().substring(24);
  }

  /** With the objects of a later series of the same dataset, and what that one says of it. */
  Series continuedBy(Series later) {
    return new Series(
        id,
        name,
        later.source,
        false,
        later.retentionMillis,
        later.tags,
        later.unrestored,
        later.quantity,
        Stream.concat(objects.stream(), later.objects.stream()).toList(),
        trimmedMillis);
  }

  Series with(List<HourObject> others) {
    return with(deleted, others, trimmedBefore());
  }

  private Series with(boolean isDeleted, List<HourObject> others, long trimmed) {
    return new Series(
        id, name, source, isDeleted, retentionMillis, tags, unrestored, quantity, others, trimmed);
  }

  Series replacedBy(Map<String, Rewriting.Replacement> byKey) {
    return with(objects.stream().flatMap(one -> one.replacedBy(byKey.get(one.key()))).toList());
  }

  public long trimmedBefore() {
    return Objects.requireNonNull(trimmedMillis);
  }

  /** Without each object's readings before the time that is given for it. */
  Series trimmedTo(ToLongFunction<HourObject> leastMillis) {
    long trimmed = trimmedBefore();
    var left = new ArrayList<HourObject>();
    for (HourObject object : objects) {
      long millis = Math.min(leastMillis.applyAsLong(object), object.untilMillis());
      if (millis > object.keptFromMillis()) {
        trimmed = Math.max(trimmed, millis);
      }
      if (millis < object.untilMillis()) {
        left.add(object.keptFrom(millis));
      }
    }
    return with(deleted, List.copyOf(left), trimmed);
  }

  /** The start of the oldest object that it has left of those that it had at a cut. */
  public long startMillis(long cut) {
    return startOf(objects.stream().filter(object -> object.cut() <= cut));
  }

  private static long startOf(Stream<HourObject> some) {
    return some.mapToLong(HourObject::keptFromMillis).min().orElse(Box.FOREVER);
  }

  /** With the oldest times that an earlier backup has of it, and that have left since. */
  public Series reachingBackTo(Series earlier) {
    long fromMillis = Math.min(trimmedBefore(), startMillis(earlier.source.at().cut()));
    var byKey = new LinkedHashMap<String, HourObject>();
    Stream.concat(
            earlier.objects.stream().filter(object -> object.keptFromMillis() < fromMillis),
            objects.stream())
        .forEach(object -> byKey.putIfAbsent(object.key(), object));
    return with(
        deleted, List.copyOf(byKey.values()), Math.min(trimmedBefore(), earlier.trimmedBefore()));
  }

  public Series only(Predicate<HourObject> wanted) {
    return with(objects.stream().filter(wanted).toList());
  }

  /** What a plain restore loads of it, if anything. */
  public Stream<Series> livingPart() {
    return deleted
        ? Stream.empty()
        : Stream.of(trimmedTo(object -> object.isLiving() ? object.asideMillis() : Box.FOREVER));
  }

  /** What a plain restore leaves out, if anything. */
  public Stream<Series> deletedPart() {
    List<HourObject> left = objects.stream().filter(object -> !object.isLiving()).toList();
    return deleted || !left.isEmpty()
        ? Stream.of(with(true, left, trimmedBefore()))
        : Stream.empty();
  }

  /**
   * Whether all its objects share its fate. Release 0.5.1 judged each by other series' datasets.
   */
  boolean isUndivided() {
    return objects.stream()
        .allMatch(object ->
            deleted
                ? object.fate() == Fate.DELETED
                : object.fate() == Fate.LIVING && object.asideMillis() == 0);
  }

  /** Marked as deleted if a later state of its history lacks its dataset. */
  Series judgedBy(ClusterState state) {
    return state.sourceOf(this) == null ? asDeleted() : this;
  }

  public Series asDeleted() {
    return with(
        true, objects.stream().map(object -> object.with(Fate.DELETED)).toList(), trimmedBefore());
  }

  /** Counts those too that are held twice, or are no longer kept in an hour that still is. */
  public long mostRows() {
    return objects.stream().mapToLong(HourObject::rows).sum();
  }
}
