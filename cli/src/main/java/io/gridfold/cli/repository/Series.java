package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a repository holds of one dataset in one history of one cluster.
 *
 * @param id the same in every manifest
 * @param source the dataset, at the cut up to which the objects have its readings
 * @param holders the datasets that all of it was restored into. Only they and the source can make
 *     its readings leave
 * @param kin the datasets that stand for it, but may never have had all of it: the source when it
 *     was first backed up, those that a restore began to fill, and those that {@link Lineage}
 *     infers
 * @param tags what the rows' codes mean, as {@link io.gridfold.reading.Tags#text} gives it
 */
public record Series(
    String id,
    String name,
    Sighting source,
    List<Sighting> holders,
    List<Sighting> kin,
    Fate fate,
    long retentionMillis,
    String tags,
    List<HourObject> objects) {
  /** What had become of its datasets, by the last cluster that knew any of them. */
  public enum Fate {
    LIVING,
    /** Only kin were deleted, so it may have readings that nobody has deleted. */
    SET_ASIDE,
    DELETED
  }

  static Series begin(Service.DatasetInfo dataset, Sighting source) {
    return new Series(
        idFrom(Repository.randomName()),
        dataset.name(),
        source,
        List.of(),
        List.of(source),
        Fate.LIVING,
        dataset.retentionMillis(),
        dataset.tags().text(),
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
        later,
        holders,
        kin,
        Fate.LIVING,
        dataset.retentionMillis(),
        dataset.tags().text(),
        Stream.concat(objects.stream(), added.stream()).toList());
  }

  Series with(List<HourObject> others) {
    return new Series(id, name, source, holders, kin, fate, retentionMillis, tags, others);
  }

  Series withHolders(List<Sighting> more) {
    return new Series(
        id, name, source, union(holders, more), kin, fate, retentionMillis, tags, objects);
  }

  Series withKin(List<Sighting> more) {
    return new Series(
        id, name, source, holders, union(kin, more), fate, retentionMillis, tags, objects);
  }

  private static List<Sighting> union(List<Sighting> some, List<Sighting> more) {
    return Stream.concat(some.stream(), more.stream()).distinct().toList();
  }

  /** Whether a plain restore leaves it out. */
  public boolean deleted() {
    return fate != Fate.LIVING;
  }

  /** Its source, holders and kin. */
  Stream<Sighting> datasets() {
    return Stream.of(List.of(source), holders, kin).flatMap(List::stream);
  }

  boolean livesIn(ClusterState state) {
    return datasets().anyMatch(one -> state.find(one) != null);
  }

  /** With its fate as a cluster knows it. One that knows none of its datasets has no say. */
  Series judgedBy(ClusterState state) {
    if (datasets().noneMatch(state::knows)) {
      return this;
    }
    boolean hadAll = state.knows(source) || holders.stream().anyMatch(state::knows);
    Fate ifGone = hadAll || fate == Fate.DELETED ? Fate.DELETED : Fate.SET_ASIDE;
    Fate now = livesIn(state) ? Fate.LIVING : ifGone;
    return new Series(id, name, source, holders, kin, now, retentionMillis, tags, objects);
  }

  /** The source or holder that a cluster still has, if any. */
  @Nullable Sighting holderIn(ClusterState state) {
    return Stream.concat(Stream.of(source), holders.reversed().stream())
        .filter(one -> state.find(one) != null)
        .findFirst()
        .orElse(null);
  }

  /** Counts those too that are held twice, or are no longer kept in an hour that still is. */
  public long mostRows() {
    return objects.stream().mapToLong(HourObject::rows).sum();
  }
}
