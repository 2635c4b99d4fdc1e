package io.gridfold.cli.repository;

import java.time.Duration;
import java.time.Instant;

/**
 * The time by which a repository's readings age. It follows the clocks from one backup to the next,
 * but not over a jump, since all of them may be wrong alike. A long outage looks the same, so it
 * then lags until the operator confirms the time.
 *
 * @param gapMillis the last gap between two backups, as far as it was believed
 */
public record RepositoryTime(long millis, long gapMillis) {
  /** Weekly backups never jump, unless the keep is so short that a week takes most of it. */
  private static final long USUAL_GAP_MILLIS = Duration.ofDays(8).toMillis();

  static RepositoryTime after(Manifest last, long nowMillis, long keepMillis) {
    if (last.number() == 0) {
      return new RepositoryTime(nowMillis, 0);
    }
    long lastMillis = Instant.parse(last.madeAt()).toEpochMilli();
    RepositoryTime before = last.time() == null ? new RepositoryTime(lastMillis, 0) : last.time();
    long gapMillis = Math.max(0, nowMillis - lastMillis);
    long mostMillis =
        Math.max(
            2 * before.gapMillis,
            keepMillis == 0 ? USUAL_GAP_MILLIS : Math.min(USUAL_GAP_MILLIS, keepMillis / 2));
    return new RepositoryTime(
        nowMillis - before.millis <= mostMillis
            ? nowMillis
            : before.millis + (gapMillis <= mostMillis ? gapMillis : 0),
        Math.min(gapMillis, mostMillis));
  }

  RepositoryTime at(long confirmedMillis) {
    return new RepositoryTime(confirmedMillis, gapMillis);
  }
}
