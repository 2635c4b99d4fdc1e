package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * The one place that decides which sound readings leave a repository. One goes only if it is
 * purged, or if it is older than the keep and a dataset that provably had it was deleted or has a
 * retention that it is past.
 *
 * @param keepMillis 0 if none was given
 * @param purged the keys of the objects that go whatever their age, and the ids of their series
 * @param nowMillis by this machine's clock
 */
record Keeping(long keepMillis, Set<String> purged, long nowMillis) {
  /** What is left of some series, which the cluster has {@linkplain Series#judgedBy judged}. */
  List<Series> apply(List<Series> all, ClusterState state, Restores restores) {
    long clusterMillis =
        state.catalog.datasets().stream()
            .flatMapToLong(one -> timeBy(one).stream())
            .min()
            .orElse(0);
    return all.stream()
        .map(series -> series.only(object -> !purged.contains(object.key())))
        .map(series -> trim(series, state, restores.of(series).living(state), clusterMillis))
        .filter(series -> !series.objects().isEmpty() || describesDataset(series, state))
        .toList();
  }

  /** Whether a restore needs it for a dataset's retention and tags. */
  private boolean describesDataset(Series series, ClusterState state) {
    return state.named(series.name()) == null
        ? !series.deleted() && !purged.contains(series.id())
        : state.find(series.source()) != null;
  }

  private Series trim(Series series, ClusterState state, Restores restores, long clusterMillis) {
    Service.DatasetInfo dataset = state.named(series.name());
    long timeMillis = dataset == null ? clusterMillis : timeBy(dataset).orElse(clusterMillis);
    boolean isOwn = state.knows(series.source());
    boolean isSource = state.find(series.source()) != null;
    ToLongFunction<HourObject> ofLiving =
        object -> {
          if (dataset == null) {
            // It is a lost cluster's, and may be yet to be restored.
            return 0;
          }
          int fall =
              Math.max(
                  isSource ? object.lastFall() : 0,
                  restores.asked(object).map(Sighting::lastFall).orElse(0));
          long droppedMillis =
              isOwn || restores.loaded(object).isPresent()
                  ? ClusterState.droppedBefore(dataset, fall)
                  : Math.min(ownHorizon(series, timeMillis), dataset.horizonMillis());
          return Math.min(droppedMillis, uncoveredBefore(Math.max(timeMillis, droppedMillis)));
        };
    Optional<Sighting> firstTie =
        series.kin().stream().filter(one -> !isOwn && state.find(one) != null).min(Sighting.ORDER);
    // What its kin may have had and dropped stays, but must not come back in a plain restore.
    ToLongFunction<HourObject> asideMillis =
        object ->
            dataset != null
                    && firstTie.map(restores.asked(object)::orElse).orElse(null)
                        instanceof Sighting tie
                    && tie.horizonMillis() <= object.keptFromMillis()
                ? Math.min(
                    ClusterState.droppedBefore(dataset, tie.lastFall()),
                    uncoveredBefore(
                        Math.max(timeMillis, ClusterState.droppedBefore(dataset, tie.lastFall()))))
                : 0;
    return series.with(
        series.objects().stream()
            .map(object ->
                object.keptFrom(
                    switch (object.fate()) {
                      case LIVING -> ofLiving.applyAsLong(object);
                      case SET_ASIDE ->
                          Math.min(
                              ownHorizon(series, clusterMillis), uncoveredBefore(clusterMillis));
                      case DELETED -> uncoveredBefore(clusterMillis);
                    }))
            .filter(object -> object.fromMillis() < object.untilMillis())
            .map(object -> object.asideBefore(asideMillis.applyAsLong(object)))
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
