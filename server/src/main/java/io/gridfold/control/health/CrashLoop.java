package io.gridfold.control.health;

import io.gridfold.env.Tuning;

/**
 * Tells whether one node keeps dying soon after its start, or before it has caught up, as on a
 * failing disk under a unit that restarts it. It is then never silent for long, and yet holds its
 * vote and its copies in vain.
 */
final class CrashLoop {
  private static final int VAIN_STARTS = 3;

  /** A start is brief until it has been heard for so many times {@code down}. */
  private static final int STEADY_DOWNS = 5;

  private final Tuning tuning;
  private int vainStarts;
  private long startedAtNanos;
  private long steadyAtNanos;

  /** Whether the last start is no longer brief. */
  private boolean lasted;

  CrashLoop(Tuning tuning, long nowNanos) {
    this.tuning = tuning;
    steadyAtNanos = nowNanos;
  }

  void onStart(long nowNanos) {
    vainStarts++;
    startedAtNanos = nowNanos;
    lasted = false;
  }

  void onHeartbeat(long nowNanos, boolean caughtUp) {
    lasted = nowNanos - startedAtNanos > STEADY_DOWNS * tuning.downNanos();
    if (vainStarts == 0 || (lasted && caughtUp)) {
      vainStarts = 0;
      steadyAtNanos = nowNanos;
    }
  }

  /**
   * Whether it has gone on for as long as a silent node is waited for. A start that lasts is
   * trusted while it runs, since it may need a vote or other work to catch up.
   */
  boolean hasLasted(long silentNanos) {
    return vainStarts >= VAIN_STARTS
        && startedAtNanos - steadyAtNanos > tuning.giveUpNanos()
        && (!lasted || silentNanos > tuning.downNanos());
  }
}
