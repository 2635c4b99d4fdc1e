package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The one place that decides which sound readings leave a repository. One goes only if it is
 * purged, or if it is older than the keep and its dataset was deleted or has dropped it.
 *
 * @param keepMillis 0 if none was given
 * @param purged the ids of the series that go whatever their age
 * @param nowMillis by this machine's clock, or the {@link RepositoryTime} if that is earlier
 * @param agreedMillis a time that the nodes' clocks show to have passed, or 0 if they do not agree
 */
record Keeping(long keepMillis, Set<String> purged, long nowMillis, long agreedMillis) {
  Keeping with(long otherKeepMillis) {
    return new Keeping(otherKeepMillis, purged, nowMillis, agreedMillis);
  }

  Keeping at(long otherMillis) {
    return new Keeping(keepMillis, purged, otherMillis, agreedMillis);
  }

  /** What is left of some series, which the cluster has {@linkplain Series#judgedBy judged}. */
  List<Series> apply(List<Series> all, ClusterState state) {
    long clusterMillis =
        state.catalog.datasets().stream()
            .flatMapToLong(one -> timeBy(one).stream())
            .min()
            .orElse(agreedMillis);
    return all.stream()
        .filter(series -> !purged.contains(series.id()))
        .map(series -> trim(series, state, clusterMillis))
        .filter(series -> !series.deleted() || !series.objects().isEmpty())
        .toList();
  }

  private Series trim(Series series, ClusterState state, long clusterMillis) {
    return series.trimmedTo(object ->
        state.sourceOf(series) instanceof Service.DatasetInfo dataset
            ? leastMillis(object, dataset, timeBy(dataset).orElse(clusterMillis))
            : uncoveredBefore(clusterMillis));
  }

  private long leastMillis(HourObject object, Service.DatasetInfo dataset, long timeMillis) {
    long droppedMillis = ClusterState.droppedBefore(dataset, object.lastFall());
    return Math.min(droppedMillis, uncoveredBefore(Math.max(timeMillis, droppedMillis)));
  }

  /** Both this machine and the cluster must call a reading old, so one wrong clock drops none. */
  private long uncoveredBefore(long clusterMillis) {
    return keepMillis == 0 ? Long.MAX_VALUE : Math.min(nowMillis, clusterMillis) - keepMillis;
  }

  /** The time that a horizon shows. Unlike a clock, it does not jump ahead. */
  private static OptionalLong timeBy(Service.DatasetInfo dataset) {
    return dataset.retentionMillis() > 0 && dataset.horizonMillis() > 0
        ? OptionalLong.of(dataset.horizonMillis() + dataset.retentionMillis())
        : OptionalLong.empty();
  }
}
