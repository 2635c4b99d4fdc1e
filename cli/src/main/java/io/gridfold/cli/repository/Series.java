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
 * @param holders every dataset that is known to have had its readings: the source when it was first
 *     backed up, and those that it was restored into
 * @param deleted whether all the holders that a cluster knew were gone at its backup
 * @param tags what the rows' codes mean, as {@link io.gridfold.reading.Tags#text} gives it
 */
public record Series(
    String id,
    String name,
    Sighting source,
    List<Sighting> holders,
    boolean deleted,
    long retentionMillis,
    String tags,
    List<HourObject> objects) {
  static Series begin(Service.DatasetInfo dataset, Sighting source) {
    return new Series(
        idFrom(Repository.randomName()),
        dataset.name(),
        source,
        List.of(source),
        false,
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
        false,
        dataset.retentionMillis(),
        dataset.tags().text(),
        Stream.concat(objects.stream(), added.stream()).toList());
  }

  Series with(List<HourObject> others) {
    return new Series(id, name, source, holders, deleted, retentionMillis, tags, others);
  }

  /**
   * With more holders, and deleted or not as a cluster knows it. One that knows none has no say.
   */
  Series judgedBy(ClusterState state, List<Sighting> more) {
    List<Sighting> all = Stream.concat(holders.stream(), more.stream()).distinct().toList();
    List<Sighting> known =
        Stream.concat(Stream.of(source), all.stream()).filter(state::knows).toList();
    boolean gone =
        known.isEmpty() ? deleted : known.stream().allMatch(one -> state.find(one) == null);
    return new Series(id, name, source, all, gone, retentionMillis, tags, objects);
  }

  /** The holder that a cluster still has, if any. */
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
