package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import io.gridfold.cli.repository.HourObject.Fate;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a repository holds of one dataset in one history of one cluster.
 *
 * @param id the same in every manifest
 * @param family the same for series that may have copies of one another's readings
 * @param first the dataset as it was made, or else at its first backup, which older folders may
 *     still know
 * @param source the dataset, at the cut up to which the objects have its readings
 * @param kin the other datasets that may have had some of its readings
 * @param deleted whether a plain restore leaves all of it out
 * @param tags what the rows' codes mean, as {@link io.gridfold.reading.Tags#text} gives it
 * @param unrestored what its source had yet to get from a restore, as {@link
 *     io.gridfold.reading.Unrestored#text} gives it
 * @param quantity its source's, as {@link Service.DatasetInfo} has it
 */
public record Series(
    String id,
    String name,
    String family,
    Sighting first,
    Sighting source,
    List<Sighting> kin,
    boolean deleted,
    long retentionMillis,
    String tags,
    String unrestored,
    String quantity,
    List<HourObject> objects) {
  static Series begin(Service.DatasetInfo dataset, Sighting first, Sighting source) {
    String id = idFrom(Repository.randomName());
    return new Series(
        id,
        dataset.name(),
        id,
        first,
        source,
        List.of(),
        false,
        dataset.retentionMillis(),
        dataset.tags().text(),
        "",
        "",
        List.of());
  }

  /** Short enough to type. */
  static String idFrom(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString().substring(24);
  }

  /** Brought up to a later cut of its source. */
  Series continued(Service.DatasetInfo dataset, Sighting later, List<HourObject> added) {
    return new Series(
        id,
        name,
        family,
        first,
        later,
        kin,
        false,
        dataset.retentionMillis(),
        dataset.tags().text(),
        dataset.unrestored().text(),
        dataset.quantity(),
        Stream.concat(objects.stream(), added.stream()).toList());
  }

  /** With the objects of a later series of the same dataset, and what that one says of it. */
  Series continuedBy(Series later) {
    return new Series(
        id,
        name,
        family,
        first,
        later.source,
        kin,
        false,
        later.retentionMillis,
        later.tags,
        later.unrestored,
        later.quantity,
        Stream.concat(objects.stream(), later.objects.stream()).toList());
  }

  Series with(List<HourObject> others) {
    return with(deleted, others);
  }

  private Series with(boolean isDeleted, List<HourObject> others) {
    return new Series(
        id,
        name,
        family,
        first,
        source,
        kin,
        isDeleted,
        retentionMillis,
        tags,
        unrestored,
        quantity,
        others);
  }

  Series related(String newFamily, List<Sighting> newKin) {
    return new Series(
        id,
        name,
        newFamily,
        first,
        source,
        newKin,
        deleted,
        retentionMillis,
        tags,
        unrestored,
        quantity,
        objects);
  }

  public Series only(Predicate<HourObject> wanted) {
    return with(objects.stream().filter(wanted).toList());
  }

  /** With only the objects that have no reading outside these times. */
  public Series within(long fromMillis, long untilMillis) {
    return only(object -> object.isWithin(fromMillis, untilMillis));
  }

  /** What a plain restore loads of it, if anything. */
  public Stream<Series> livingPart() {
    return deleted
        ? Stream.empty()
        : Stream.of(
            with(
                objects.stream()
                    .filter(HourObject::isLiving)
                    .map(object -> object.keptFrom(object.asideMillis()))
                    .toList()));
  }

  /** What a plain restore leaves out, if anything. */
  public Stream<Series> deletedPart() {
    List<HourObject> left = objects.stream().filter(object -> !object.isLiving()).toList();
    return deleted || !left.isEmpty() ? Stream.of(with(true, left)) : Stream.empty();
  }

  /** Its source and kin. */
  Stream<Sighting> datasets() {
    return Stream.concat(Stream.of(first, source), kin.stream());
  }

  /**
   * With its objects' fates as a cluster knows them. Deleting any of its datasets takes all of it
   * out of a plain restore, and a later restore brings back just the objects that it chose.
   */
  Series judgedBy(ClusterState state, Restores all) {
    Restores restores = all.of(this);
    Restores living = restores.living(state);
    boolean lives = state.find(first) != null || state.find(source) != null;
    boolean ended = datasets().anyMatch(one -> state.knows(one) && state.find(one) == null);
    boolean knowsSource = state.knows(source);
    List<HourObject> judged =
        objects.stream()
            .map(object -> {
              if (lives || living.asked(object).isPresent()) {
                return object.with(Fate.LIVING);
              }
              if (knowsSource || restores.loaded(object).isPresent()) {
                return object.with(Fate.DELETED);
              }
              return ended && object.isLiving() ? object.with(Fate.SET_ASIDE) : object;
            })
            .toList();
    return with(!lives && living.all().isEmpty() && (ended || deleted), judged);
  }

  /** Counts those too that are held twice, or are no longer kept in an hour that still is. */
  public long mostRows() {
    return objects.stream().mapToLong(HourObject::rows).sum();
  }
}
