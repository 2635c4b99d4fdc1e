package io.gridfold.cli.repository;

import io.gridfold.reading.Hours;
import io.gridfold.reading.Periods;
import java.time.Instant;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An object with some of one dataset's readings of one hour, in {@link Frames}.
 *
 * @param hour its number, from 1970 on
 * @param fromMillis its earlier readings are no longer kept; 0 while all are
 * @param asideMillis 0, unless release 0.5.1 has set its earlier readings aside, since a dataset of
 *     another history had dropped those times
 * @param untilMillis all its readings are earlier
 * @param cut it was fetched at this cut or a later one
 * @param lastFall the number of the last fall of its dataset's horizon before it was fetched
 */
public record HourObject(
    String key,
    long hour,
    long bytes,
    long rows,
    long fromMillis,
    long asideMillis,
    long untilMillis,
    long cut,
    int lastFall,
    Fate fate) {
  /** What the operator has done with its readings. A plain restore loads only the living. */
  public enum Fate {
    LIVING,
    /** Release 0.5.1 saw a deletion of a dataset that may not have had these readings. */
    SET_ASIDE,
    /** Their dataset was deleted. */
    DELETED
  }

  public long startMillis() {
    return hour * Hours.HOUR_MILLIS;
  }

  public long keptFromMillis() {
    return Math.max(fromMillis, startMillis());
  }

  /** Covers the readings that are kept. */
  public Periods times() {
    return Periods.of(keptFromMillis(), untilMillis);
  }

  boolean isLiving() {
    return fate == Fate.LIVING && asideMillis < untilMillis;
  }

  HourObject keptFrom(long millis) {
    return millis <= keptFromMillis()
        ? this
        : new HourObject(
            key, hour, bytes, rows, millis, asideMillis, untilMillis, cut, lastFall, fate);
  }

  /** Itself if there is none, and nothing if that has no rows. */
  Stream<HourObject> replacedBy(Rewriting.@Nullable Replacement other) {
    if (other == null) {
      return Stream.of(this);
    }
    return other.rows() == 0
        ? Stream.empty()
        : Stream.of(
            new HourObject(
                other.key(),
                hour,
                other.bytes(),
                other.rows(),
                fromMillis,
                asideMillis,
                untilMillis,
                cut,
                lastFall,
                fate));
  }

  HourObject with(Fate newFate) {
    return new HourObject(
        key, hour, bytes, rows, fromMillis, asideMillis, untilMillis, cut, lastFall, newFate);
  }

  @Override
  public String toString() {
    return key + ", of the hour from " + Instant.ofEpochMilli(startMillis());
  }
}
