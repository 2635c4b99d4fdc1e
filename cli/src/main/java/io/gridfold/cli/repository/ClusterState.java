package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import io.gridfold.reading.Periods;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A cluster's datasets at one cut. */
public final class ClusterState {
  final String cluster;
  final Service.Catalog catalog;
  final Moment moment;
  private final Map<Integer, Service.DatasetInfo> byId = new HashMap<>();

  ClusterState(String cluster, Service.Catalog catalog) {
    this.cluster = cluster;
    this.catalog = catalog;
    moment = Moment.of(catalog);
    catalog.datasets().forEach(dataset -> byId.put(idOf(dataset), dataset));
  }

  public static Service.@Nullable DatasetInfo named(Service.Catalog catalog, String name) {
    return catalog.datasets().stream()
        .filter(one -> one.name().equals(name))
        .findAny()
        .orElse(null);
  }

  /** The number of the last fall of a dataset's horizon, or 0. */
  public static int lastFall(Service.DatasetInfo dataset) {
    return dataset.fallenHorizons().keySet().stream().reduce(0, Math::max);
  }

  /** Of the readings that a dataset had just after a fall, it has dropped those before this. */
  public static long droppedBefore(Service.DatasetInfo dataset, int fall) {
    return dataset.fallenHorizons().entrySet().stream()
        .filter(later -> later.getKey() > fall)
        .map(Map.Entry::getValue)
        .reduce(dataset.horizonMillis(), Math::max);
  }

  /**
   * The times of which a dataset may have lost readings that it had at a cut.
   *
   * @param fall the number of the last fall of its horizon by then
   */
  public static Periods lostSince(
      Service.Catalog catalog, Service.DatasetInfo dataset, long cut, int fall) {
    if (dataset.lostAt() > cut) {
      return Periods.ALL;
    }
    return catalog.erasures(dataset.name()).stream()
        .filter(one -> one.liftedCut() > 0 && !one.isDroppedAt(cut))
        .map(one -> one.rule().bounds())
        .map(box -> Periods.of(box.fromMillis(), box.untilMillis()))
        .reduce(Periods.of(0, droppedBefore(dataset, fall)), Periods::plus);
  }

  int idOf(Service.DatasetInfo dataset) {
    return Objects.requireNonNull(catalog.ids().get(dataset.name()));
  }

  Sighting sight(Service.DatasetInfo dataset) {
    return new Sighting(cluster, moment, idOf(dataset), lastFall(dataset), dataset.horizonMillis());
  }

  /** The very dataset that was seen. Null if that is deleted, or of another history. */
  Service.@Nullable DatasetInfo find(Sighting sighting) {
    return sighting.cluster().equals(cluster) && sighting.at().leadsTo(catalog)
        ? byId.get(sighting.id())
        : null;
  }

  /** The dataset of a series that is known to be of this history. Null if that is deleted. */
  Service.@Nullable DatasetInfo sourceOf(Series series) {
    return series.deleted() ? null : byId.get(series.source().id());
  }

  Service.@Nullable DatasetInfo withId(int id) {
    return byId.get(id);
  }

  Service.@Nullable DatasetInfo named(String name) {
    return byId.get(catalog.ids().get(name));
  }
}
