package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * The one place that decides which sound readings leave a repository. One goes only if it is
 * purged, or if its cluster has dropped it and it is older than the keep.
 *
 * @param keepMillis 0 if none was given
 * @param purged the ids of the series that go whole
 * @param nowMillis by this machine's clock
 */
record Keeping(long keepMillis, Set<String> purged, long nowMillis) {
  /** What is left of some series, which the cluster has {@linkplain Series#judgedBy judged}. */
  List<Series> apply(List<Series> all, ClusterState state) {
    long clusterMillis =
        state.catalog.datasets().stream()
            .flatMapToLong(one -> timeBy(one).stream())
            .min()
            .orElse(0);
    return all.stream()
        .filter(series -> !purged.contains(series.id()))
        .map(series -> trim(series, state, clusterMillis))
        .filter(series -> !series.objects().isEmpty() || describesDataset(series, state))
        .toList();
  }

  /** Whether a restore needs it for a dataset's retention and tags. */
  private static boolean describesDataset(Series series, ClusterState state) {
    return !series.deleted()
        && (state.named(series.name()) == null || state.find(series.source()) != null);
  }

  private Series trim(Series series, ClusterState state, long clusterMillis) {
    if (series.fate() == Series.Fate.SET_ASIDE) {
      return trim(
          series, _ -> Math.min(ownHorizon(series, clusterMillis), uncoveredBefore(clusterMillis)));
    }
    if (series.deleted()) {
      return trim(series, _ -> uncoveredBefore(clusterMillis));
    }
    if (!(state.named(series.name()) instanceof Service.DatasetInfo dataset)) {
      // It is a lost cluster's, and may be yet to be restored.
      return series;
    }
    long timeMillis = timeBy(dataset).orElse(clusterMillis);
    if (!(series.holderIn(state) instanceof Sighting holder)) {
      // A dataset that may never have had all of it cannot shorten its retention.
      long droppedMillis = Math.min(ownHorizon(series, timeMillis), dataset.horizonMillis());
      return trim(series, _ -> Math.min(droppedMillis, uncoveredBefore(timeMillis)));
    }
    boolean isSource = holder.hasIdOf(series.source());
    return trim(
        series,
        object -> {
          long droppedMillis =
              ClusterState.droppedBefore(dataset, isSource ? object.lastFall() : holder.lastFall());
          return Math.min(droppedMillis, uncoveredBefore(Math.max(timeMillis, droppedMillis)));
        });
  }

  private static Series trim(Series series, ToLongFunction<HourObject> fromMillis) {
    return series.with(
        series.objects().stream()
            .map(object -> object.keptFrom(fromMillis.applyAsLong(object)))
            .filter(object -> object.fromMillis() < object.untilMillis())
            .toList());
  }

  private static long ownHorizon(Series series, long timeMillis) {
    return series.retentionMillis() == 0 ? 0 : timeMillis - series.retentionMillis();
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
