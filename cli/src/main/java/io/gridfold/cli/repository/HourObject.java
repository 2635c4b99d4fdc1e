package io.gridfold.cli.repository;

import io.gridfold.reading.Hours;
import java.time.Instant;

/**
 * An object with some of one dataset's readings of one hour, in {@link Frames}.
 *
 * @param hour its number, from 1970 on
 * @param fromMillis its earlier readings are no longer kept; 0 while all are
 * @param lastFall the number of the last fall of its dataset's horizon before it was fetched
 */
public record HourObject(
    String key, long hour, long bytes, long rows, long fromMillis, int lastFall) {
  public long startMillis() {
    return hour * Hours.HOUR_MILLIS;
  }

  public long untilMillis() {
    return startMillis() + Hours.HOUR_MILLIS;
  }

  long keptFromMillis() {
    return Math.max(fromMillis, startMillis());
  }

  HourObject keptFrom(long millis) {
    return millis <= keptFromMillis()
        ? this
        : new HourObject(key, hour, bytes, rows, millis, lastFall);
  }

  @Override
  public String toString() {
    return key + ", of the hour from " + Instant.ofEpochMilli(startMillis());
  }
}
