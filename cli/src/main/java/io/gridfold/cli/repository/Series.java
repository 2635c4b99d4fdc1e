package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import java.util.List;

/**
 * What a backup holds of one dataset of one cluster. A cluster that was restored begins a new
 * series of the same name.
 *
 * @param id tells it from the cluster's earlier and later datasets of that name
 * @param tags what the rows' codes mean, as {@link io.gridfold.reading.Tags#text} gives it
 * @param lastFall the number of the last fall of its horizon that its objects take account of
 */
public record Series(
    String cluster,
    Moment savedAt,
    int id,
    String name,
    long retentionMillis,
    String tags,
    int lastFall,
    List<HourObject> objects) {
  /** Without the readings before a time. */
  Series keptFrom(long millis) {
    return with(
        objects.stream()
            .filter(one -> one.untilMillis() > millis)
            .map(one -> one.keptFrom(millis))
            .toList());
  }

  Series with(List<HourObject> others) {
    return new Series(cluster, savedAt, id, name, retentionMillis, tags, lastFall, others);
  }

  /**
   * Whether a cluster's datasets, ids and tags speak for it. If not, it counts as an older
   * cluster's.
   */
  boolean isOf(String someCluster, Service.Catalog catalog) {
    return cluster.equals(someCluster) && savedAt.leadsTo(catalog);
  }
}
