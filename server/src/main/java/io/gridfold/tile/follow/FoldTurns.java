package io.gridfold.tile.follow;

import io.gridfold.env.Tuning;

/**
 * Says when a replica folds the rows that wait: once in each round, at a moment of its tile's own.
 * A node's tiles get their rows from the same cuts. If they went by those rows' age, they would all
 * fold at once, and take every core from the queries. Owned by the main loop.
 */
final class FoldTurns {
  static final long ROUND_NANOS = 200 * Tuning.MILLIS;

  /** The golden section, whose multiples lie evenly over a round however many they are. */
  private static final long STEP_NANOS = (long) (0.618034 * ROUND_NANOS);

  private final long phaseNanos;
  private long takenAtNanos;

  FoldTurns(int tile, long nowNanos) {
    phaseNanos = tile * STEP_NANOS;
    takenAtNanos = nowNanos;
  }

  /** Whether a turn has come since the last that was taken, and since the oldest waiting row. */
  boolean take(long waitedNanos, long nowNanos) {
    long sinceTurn = Math.floorMod(nowNanos + phaseNanos, ROUND_NANOS);
    boolean due = Math.min(waitedNanos, nowNanos - takenAtNanos) > sinceTurn;
    takenAtNanos = due ? nowNanos : takenAtNanos;
    return due;
  }
}
