package io.gridfold.admission;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

/**
 * Tells overload from a burst, or from a node that is slow for a moment. All make a line long. It
 * is overload once the line is past what a burst may be, or many clients have given up, and it has
 * not shrunk by a twentieth within a span. It ends when nothing has been refused for a while, and
 * it has left time to spare. Its owner's lock guards it.
 */
final class Overload {
  // A burst is up to so many arrivals while the line stays long, and up to such a wait.
  private static final int BURST_QUERIES = 8_192;
  static final long BURST_NANOS = 2 * SECONDS;

  /** So few are no overload: their clients each await an answer, or a stall has just ended. */
  static final int FEW = 128;

  /** A span also ends with half a burst, so that a heavy flood is known sooner. */
  private static final long SPAN_NANOS = 500 * MILLIS;

  static final long CALM_NANOS = 500 * MILLIS;

  /** A load that only just fits would begin a burst again and again, and each is answered late. */
  private static final long SPARE_NANOS = CALM_NANOS / 2;

  private boolean on;
  private long refusedAtNanos;

  /** The time that each thread has spent on this line since then. */
  private long servedNanos;

  private boolean wasLong;

  // Since the line was last short.
  private long arrivals;
  private long abandoned;

  private long spanAtNanos;
  private long spanAtArrivals;
  private int spanAtLength;

  boolean isOn() {
    return on;
  }

  void onArrival() {
    arrivals++;
  }

  void onAbandoned() {
    abandoned++;
  }

  void onRefused(long nowNanos) {
    refusedAtNanos = nowNanos;
    servedNanos = 0;
  }

  void onServed(long nanos) {
    servedNanos += nanos;
  }

  /**
   * Call it many times in each span.
   *
   * @param allLengths the sum over this line and all others
   */
  void look(boolean isLong, int length, int allLengths, long waitNanos, long nowNanos) {
    if (on) {
      on = nowNanos - refusedAtNanos < Math.max(CALM_NANOS, servedNanos + SPARE_NANOS);
    } else if (isLong && !wasLong) {
      arrivals = 0;
      abandoned = 0;
      // The first span is the line's to form.
      beginSpan(Integer.MAX_VALUE, nowNanos);
    } else if (isLong
        && (nowNanos - spanAtNanos >= SPAN_NANOS
            || arrivals - spanAtArrivals >= BURST_QUERIES / 2)) {
      boolean pastBurst =
          allLengths > FEW && (arrivals >= BURST_QUERIES || waitNanos > BURST_NANOS);
      on = length > 0.95 * spanAtLength && (pastBurst || abandoned > FEW);
      onRefused(nowNanos);
      beginSpan(length, nowNanos);
    }
    wasLong = isLong && !on;
  }

  private void beginSpan(int length, long nowNanos) {
    spanAtNanos = nowNanos;
    spanAtArrivals = arrivals;
    spanAtLength = length;
  }
}
