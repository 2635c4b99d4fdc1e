package io.gridfold.cli.repository;

import io.gridfold.reading.Cuts;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One backup: every object that a restore of its cut needs.
 *
 * @param writer of its cut, as {@link io.gridfold.api.Service.Catalog#writerOf} gives it
 * @param madeAt when its run began, by the cluster's clocks if they agreed
 * @param keepMillis how long readings stay after their cluster has dropped them, by their age
 * @param series the one that was added to last comes last
 * @param checkedUpTo where the next backup goes on with its {@link Scrub}
 * @param damaged the keys of the objects that were found damaged, and have not been given up
 */
public record Manifest(
    int format,
    int number,
    String cluster,
    long cut,
    long writer,
    String madeAt,
    long keepMillis,
    List<Series> series,
    String checkedUpTo,
    Set<String> damaged) {
  static final int FORMAT = 3;
  static final Manifest NONE =
      new Manifest(FORMAT, 0, "", Cuts.EVER, 0, "", 0, List.of(), "", Set.of());

  public Stream<HourObject> objects() {
    return series.stream().flatMap(one -> one.objects().stream());
  }

  /** For a backup that has lost its own. It is of no one cut. */
  static Manifest salvaged(int number, List<Series> series) {
    long cut = series.stream().mapToLong(one -> one.source().at().cut()).max().orElse(0);
    return new Manifest(FORMAT, number, "", cut, 0, "", 0, List.copyOf(series), "", Set.of());
  }

  public boolean isSalvaged() {
    return number > 0 && cluster.isEmpty();
  }

  Manifest with(long newKeepMillis) {
    return new Manifest(
        format, number, cluster, cut, writer, madeAt, newKeepMillis, series, checkedUpTo, damaged);
  }

  /**
   * Whether a plain restore gives just the datasets of its cut, and all else is deleted. Earlier
   * releases also kept the series of lost clusters and of older folders alive.
   */
  boolean isOfOneHistory() {
    List<Sighting> sources =
        series.stream().filter(one -> !one.deleted()).map(Series::source).toList();
    return series.stream().allMatch(Series::isUndivided)
        && sources.stream().map(Sighting::id).distinct().count() == sources.size()
        && sources.stream()
            .allMatch(one -> one.cluster().equals(cluster) && one.at().equals(moment()));
  }

  /** Whether its run knew of no damage. */
  boolean isWhole() {
    return damaged.isEmpty();
  }

  Moment moment() {
    return new Moment(cut, writer);
  }
}
