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
    /** Behind its dataset's live writes, as when it is sent again. It gets what they leave. */
    DELAYED,
    /** Such as a feed that resumes after an outage. It gives way to queries however light it is. */
    LATE,
    /** It gives way to late writes too. */
    HISTORY;

    /** Age alone makes no write delayed. */
    public static Urgency ofAge(long millis) {
      return millis > HISTORY_MILLIS ? HISTORY : millis > LATE_MILLIS ? LATE : LIVE;
    }

    /** Whether its rows are of the last minutes, and so may be a feed's usual ones. */
    public boolean isRecent() {
      return this == LIVE || this == DELAYED;
    }
  }

  /**
   * A write's time is the median of some rows. So stragglers do not make a live feed late, and a
   * backlog that reaches up to the present does not pass for live.
   */
  public static long medianMillis(Rows rows) {
    long[] times = new long[Math.min(SAMPLED_ROWS, rows.size())];
    Arrays.setAll(times, i -> rows.timeMillis()[(int) ((long) i * rows.size() / times.length)]);
    Arrays.sort(times);
    return times.length == 0 ? 0 : times[times.length / 2];
  }

  public boolean isLive() {
    return urgency == Urgency.LIVE;
  }
}
