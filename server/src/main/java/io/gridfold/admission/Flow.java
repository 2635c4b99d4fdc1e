package io.gridfold.admission;

import io.gridfold.reading.Rows;
import java.util.Arrays;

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

  /**
   * Goes by the median of some rows. So stragglers do not make a live feed late, and a backlog that
   * reaches up to the present does not pass for live.
   */
  public static Flow of(String dataset, Rows rows, long nowMillis) {
    long[] times = new long[Math.min(SAMPLED_ROWS, rows.size())];
    Arrays.setAll(times, i -> rows.timeMillis()[(int) ((long) i * rows.size() / times.length)]);
    Arrays.sort(times);
    long ageMillis = nowMillis - (times.length == 0 ? 0 : times[times.length / 2]);
    return new Flow(
        dataset,
        ageMillis > HISTORY_MILLIS
            ? Urgency.HISTORY
            : ageMillis > LATE_MILLIS ? Urgency.LATE : Urgency.LIVE);
  }

  public boolean isLive() {
    return urgency == Urgency.LIVE;
  }
}
