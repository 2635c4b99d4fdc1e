package io.gridfold.intake;

import io.gridfold.reading.Rows;

/**
 * The writes of one dataset that are equally urgent. Each flow has its own credit, so one that must
 * wait holds up no other.
 */
public record Flow(String dataset, Urgency urgency) {
  private static final long LATE_MILLIS = 5 * 60_000;
  private static final long HISTORY_MILLIS = 60 * 60_000;
  private static final int SAMPLED_ROWS = 32;

  /** In the order in which they get credit. */
  public enum Urgency {
    LIVE,
    /** Such as a feed that resumes after an outage. It gives way to live writes. */
    LATE,
    /** It gives way to queries too. */
    HISTORY
  }

  /** Goes by the newest of some rows, so a live feed's stragglers do not make it late. */
  static Flow of(String dataset, Rows rows, long nowMillis) {
    long newestMillis = 0;
    for (int row = 0; row < rows.size(); row += Math.ceilDiv(rows.size(), SAMPLED_ROWS)) {
      newestMillis = Math.max(newestMillis, rows.timeMillis()[row]);
    }
    long ageMillis = nowMillis - newestMillis;
    return new Flow(
        dataset,
        ageMillis > HISTORY_MILLIS
            ? Urgency.HISTORY
            : ageMillis > LATE_MILLIS ? Urgency.LATE : Urgency.LIVE);
  }

  boolean isLive() {
    return urgency == Urgency.LIVE;
  }
}
