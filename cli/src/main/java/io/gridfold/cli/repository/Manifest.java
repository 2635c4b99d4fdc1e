package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import io.gridfold.reading.Cuts;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * One backup: every object that a restore of its cut needs.
 *
 * @param writer of its cut, as {@link Service.Catalog#writerOf} gives it
 * @param keepMillis how long readings stay, if that is longer than their retention
 * @param series the older clusters' first
 */
public record Manifest(
    int format,
    String cluster,
    long cut,
    long writer,
    String madeAt,
    long keepMillis,
    List<Series> series) {
  static final int FORMAT = 1;
  static final Manifest NONE = new Manifest(FORMAT, "", Cuts.EVER, 0, "", 0, List.of());

  public Stream<HourObject> objects() {
    return series.stream().flatMap(one -> one.objects().stream());
  }

  /** The datasets that another keep would keep for less long. */
  public List<String> shortenedBy(long newKeepMillis) {
    return series.stream()
        .filter(one ->
            one.retentionMillis() > 0
                && keepMillis > Math.max(one.retentionMillis(), newKeepMillis))
        .map(Series::name)
        .distinct()
        .toList();
  }

  Manifest without(BiPredicate<Series, HourObject> dropped) {
    return with(
        series.stream()
            .map(one ->
                one.with(
                    one.objects().stream().filter(object -> !dropped.test(one, object)).toList()))
            .toList());
  }

  Manifest with(List<Series> others) {
    return new Manifest(format, cluster, cut, writer, madeAt, keepMillis, others);
  }

  /**
   * The backup that follows this one.
   *
   * @param added the new objects, by their datasets' ids
   */
  Manifest next(
      String newCluster,
      Service.Catalog catalog,
      Map<Integer, List<HourObject>> added,
      long newKeepMillis,
      Instant now) {
    var own = new HashMap<Integer, Series>();
    var deleted = new HashSet<String>();
    var next = new ArrayList<Series>();
    for (Series one : series) {
      if (!one.isOf(newCluster, catalog)) {
        next.add(one);
      } else if (Objects.equals(catalog.ids().get(one.name()), one.id())) {
        own.put(one.id(), one);
      } else {
        deleted.add(one.name());
      }
    }
    next.removeIf(one -> deleted.contains(one.name()));
    for (Service.DatasetInfo dataset : catalog.datasets()) {
      int id = Objects.requireNonNull(catalog.ids().get(dataset.name()));
      var fallen = new TreeMap<>(dataset.fallenHorizons());
      var objects = new ArrayList<HourObject>();
      if (own.get(id) instanceof Series before) {
        // A horizon may have risen and fallen again since. What it dropped stays only by a keep.
        long droppedMillis =
            keepMillis > 0 || newKeepMillis > 0
                ? 0
                : fallen.tailMap(before.lastFall(), false).values().stream().reduce(0L, Math::max);
        objects.addAll(before.keptFrom(droppedMillis).objects());
        next.replaceAll(
            one -> one.name().equals(dataset.name()) ? one.keptFrom(droppedMillis) : one);
      }
      objects.addAll(added.getOrDefault(id, List.of()));
      next.add(
          new Series(
              newCluster,
              Moment.of(catalog),
              id,
              dataset.name(),
              dataset.retentionMillis(),
              dataset.tags().text(),
              fallen.isEmpty() ? 0 : fallen.lastKey(),
              objects));
      long fromMillis = keptFrom(dataset, newKeepMillis, now);
      next.replaceAll(one -> one.name().equals(dataset.name()) ? one.keptFrom(fromMillis) : one);
    }
    return new Manifest(
        FORMAT,
        newCluster,
        catalog.cut(),
        catalog.writerOf(catalog.cut()),
        now.toString(),
        newKeepMillis,
        next);
  }

  /**
   * A backup holds all that its cluster does. Beyond that, a reading goes only once both this
   * machine's clock and the cluster's horizon call it old.
   */
  private static long keptFrom(Service.DatasetInfo dataset, long keepMillis, Instant now) {
    if (dataset.retentionMillis() == 0 || keepMillis <= dataset.retentionMillis()) {
      return dataset.horizonMillis();
    }
    return Math.min(now.toEpochMilli(), dataset.horizonMillis() + dataset.retentionMillis())
        - keepMillis;
  }
}
