package io.gridfold.cli.repository;

import io.gridfold.reading.Cuts;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One backup: every object that a restore of its cut needs.
 *
 * @param writer of its cut, as {@link io.gridfold.api.Service.Catalog#writerOf} gives it
 * @param keepMillis how long readings stay after their cluster has dropped them, by their age
 * @param series the one that was added to last comes last
 * @param checkedUpTo where the next backup goes on with its {@link Scrub}
 * @param damaged the keys of the objects that were found damaged, and could not be replaced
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
  static final int FORMAT = 2;
  static final Manifest NONE =
      new Manifest(FORMAT, 0, "", Cuts.EVER, 0, "", 0, List.of(), "", Set.of());

  public Stream<HourObject> objects() {
    return series.stream().flatMap(one -> one.objects().stream());
  }

  Manifest with(long newKeepMillis, List<Series> others) {
    return new Manifest(
        format, number, cluster, cut, writer, madeAt, newKeepMillis, others, checkedUpTo, damaged);
  }

  /** Whether its run knew of no damage. */
  boolean isWhole() {
    return damaged.isEmpty();
  }

  Moment moment() {
    return new Moment(cut, writer);
  }
}
