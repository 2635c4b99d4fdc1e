package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import java.io.IOException;

/**
 * Tells a run with the wrong options from one that meets some bad records. While nine records in
 * ten are bad, or none has had a value, or every reading has expired, as with a wrong unit of time,
 * the run commits nothing, so a corrected run reads them again. That goes for the whole run, and
 * for a long stretch of its latest records. One thread uses it.
 */
final class BadRecordRatio {
  /** Fewer do not hold up a group that has worked before. */
  private static final int FEW = 10;

  private static final int ENOUGH_WHEN_IDLE = 100;

  /** A backlog may start with a burst of bad records, and still be mostly good. */
  private static final int ENOUGH = 10_000;

  private final boolean keepsGoing;
  private long good;
  private long bad;
  private long expired;
  private long valueless;
  private boolean hasAbsent;
  private String firstCause = "";

  /** The latest records, as far back as nine in ten of them are bad. */
  private long badInStretch;

  private long othersInStretch;
  private String causeOfStretch = "";

  /** Since the last good record. */
  private long liveExpired;

  BadRecordRatio(boolean keepsGoing) {
    this.keepsGoing = keepsGoing;
  }

  void good() {
    good++;
    liveExpired = 0;
    thinOutStretch();
  }

  /**
   * Counts a record that would be good, were its readings not past the retention.
   *
   * @param isLive whether it was sent during this run, and so is no part of a backlog
   */
  void expired(boolean isLive) {
    expired++;
    liveExpired += isLive ? 1 : 0;
    thinOutStretch();
  }

  /**
   * Counts a record that {@code missing=skip} has passed over.
   *
   * @param isAbsent whether it lacks even an empty field for a value that the feed should have
   */
  void valueless(boolean isAbsent) {
    valueless++;
    hasAbsent |= isAbsent;
    thinOutStretch();
  }

  boolean keepsGoing() {
    return keepsGoing;
  }

  void bad(String cause) {
    firstCause = bad++ == 0 ? cause : firstCause;
    causeOfStretch = badInStretch++ == 0 ? cause : causeOfStretch;
  }

  private void thinOutStretch() {
    if (badInStretch < 9 * ++othersInStretch) {
      badInStretch = 0;
      othersInStretch = 0;
    }
  }

  boolean isNearlyAll(boolean groupHasRead) {
    int least = groupHasRead ? FEW : 1;
    return !keepsGoing
        && (hasTurnedBad()
            || mayBeRenamed()
            || hasTurnedExpired()
            || (isMostlyBad() ? bad >= least : good == 0 && expired >= least));
  }

  /** Whether more records are unlikely to change the picture. */
  boolean isSettled(boolean idle) {
    if (hasTurnedBad()) {
      // A burst of junk must not end a run that has worked.
      return badInStretch >= ENOUGH;
    }
    if (hasTurnedExpired()) {
      return liveExpired >= ENOUGH;
    }
    // A backlog may start with any number of expired readings.
    return isMostlyBad()
        ? bad >= (idle ? ENOUGH_WHEN_IDLE : ENOUGH)
        : good == 0 && idle && expired >= ENOUGH_WHEN_IDLE;
  }

  IOException failure() {
    if (hasTurnedBad()) {
      return failure(badInStretch, othersInStretch, causeOfStretch);
    }
    if (mayBeRenamed() && !isMostlyBad()) {
      return new IOException(
          ("stopped without committing, since none of %s had a value. Correct --value and run it"
                  + " again, or name every dataset in --may-lack if they have none%s")
              .formatted(
                  Progress.count(valueless, "record"),
                  bad == 0 ? "" : ". Others were bad: " + firstCause));
    }
    if (!isMostlyBad()) {
      return new IOException(
          ("stopped without committing, since the readings of %s are all past the dataset's retention."
                  + " Correct --time-unit or the retention and run it again, or give --keep-going if"
                  + " they are that old")
              .formatted(Progress.count(hasTurnedExpired() ? liveExpired : expired, "record")));
    }
    return failure(bad, good + valueless, firstCause);
  }

  private static IOException failure(long bad, long good, String firstCause) {
    return new IOException(
        ("stopped without committing, at %s and %s. The first cause: %s. Correct the options and"
                + " run it again, or give --keep-going if the records are at fault")
            .formatted(
                Progress.count(bad, "bad record"), Progress.count(good, "good one"), firstCause));
  }

  /** Whether the latest records have expired, if too few to stop the run. */
  boolean mayBeTurning() {
    return !keepsGoing && liveExpired > 0;
  }

  /** Whether enough records were read to show that the options are right. */
  boolean hasWorked() {
    return !isMostlyBad();
  }

  /** A name that worked in an earlier run may have been changed since. Waiting loses nothing. */
  private boolean mayBeRenamed() {
    return good + expired == 0 && hasAbsent && valueless >= ENOUGH_WHEN_IDLE;
  }

  private boolean hasTurnedExpired() {
    return good > 0 && liveExpired >= ENOUGH_WHEN_IDLE && !isMostlyBad();
  }

  private boolean hasTurnedBad() {
    return badInStretch >= ENOUGH_WHEN_IDLE && !isMostlyBad();
  }

  private boolean isMostlyBad() {
    return bad >= 9 * (good + expired + valueless);
  }
}
