package io.gridfold.cli.repository;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.gridfold.reading.Cuts;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One backup: every object that a restore of its cut needs.
 *
 * @param writer of its cut, as {@link io.gridfold.api.Service.Catalog#writerOf} gives it
 * @param madeAt when its run began, by the cluster's clocks if they agreed
 * @param keepMillis how long readings stay after their cluster has dropped them, by their age
 * @param series the one that was added to last comes last
 * @param checkedUpTo where the next backup goes on with its {@link Scrub}
 * @param damaged the keys of the objects that were found damaged, and have not been given up
 * @param erasures all that any backup so far has seen. They count for the earlier backups too
 * @param replacements what stands for the objects of earlier manifests that have been rewritten
 * @param time null if a release before 0.6.1 wrote it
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
    Set<String> damaged,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<SavedErasure> erasures,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Rewriting.Replacement> replacements,
    @Nullable RepositoryTime time) {
  static final int FORMAT = 3;
  static final Manifest NONE =
      new Manifest(FORMAT, 0, "", Cuts.EVER, 0, "", 0, List.of(), "", Set.of());

  /** One that knows of no erasure. */
  Manifest(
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
    this(
        format,
        number,
        cluster,
        cut,
        writer,
        madeAt,
        keepMillis,
        series,
        checkedUpTo,
        damaged,
        List.of(),
        Map.of(),
        null);
  }

  /** This backup, with what the newest manifest knows of erasures. */
  Manifest amendedBy(Manifest newest) {
    return amended(newest.erasures, newest.replacements);
  }

  Manifest amended(List<SavedErasure> newErasures, Map<String, Rewriting.Replacement> byKey) {
    List<Series> replaced = series.stream().map(one -> one.replacedBy(byKey)).toList();
    return new Manifest(
        format,
        number,
        cluster,
        cut,
        writer,
        madeAt,
        keepMillis,
        replaced,
        checkedUpTo,
        damaged,
        newErasures,
        byKey,
        time);
  }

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
    return with(newKeepMillis, series);
  }

  Manifest with(List<Series> some) {
    return with(keepMillis, some);
  }

  private Manifest with(long newKeepMillis, List<Series> some) {
    return new Manifest(
        format,
        number,
        cluster,
        cut,
        writer,
        madeAt,
        newKeepMillis,
        some,
        checkedUpTo,
        damaged,
        erasures,
        replacements,
        time);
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
