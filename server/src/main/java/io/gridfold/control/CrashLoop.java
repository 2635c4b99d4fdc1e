package io.gridfold.control;

import io.gridfold.env.Tuning;

/**
 * Tells whether one node keeps dying soon after its start, as on a failing disk under a unit that
 * restarts it. It is then never silent for long, and yet holds its vote and its copies in vain.
 */
final class CrashLoop {
  private static final int BRIEF_STARTS = 3;

  /** A start is brief until it has been heard for so many times {@code down}. */
  private static final int STEADY_DOWNS = 5;

  private final Tuning tuning;
  private int briefStarts;
  private long startedAtNanos;
  private long steadyAtNanos;

  CrashLoop(Tuning tuning, long nowNanos) {
    this.tuning = tuning;
    steadyAtNanos = nowNanos;
  }

  void onStart(long nowNanos) {
    briefStarts++;
    startedAtNanos = nowNanos;
  }

  void onHeartbeat(long nowNanos) {
    if (briefStarts == 0 || nowNanos - startedAtNanos > STEADY_DOWNS * tuning.downNanos()) {
      briefStarts = 0;
      steadyAtNanos = nowNanos;
    }
  }

  /** Whether it has gone on for as long as a silent node is waited for. */
  boolean hasLasted() {
    return briefStarts >= BRIEF_STARTS && startedAtNanos - steadyAtNanos > tuning.giveUpNanos();
  }
}
