package io.gridfold.control;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.ChunkRef;
import java.util.List;

/**
 * How fast the leader puts chunks in cuts. The pace falls while a node cannot keep up with merging
 * and rises otherwise, so that under overload rows wait before their cut, where no query waits for
 * them. That has a floor, so a sick node can slow writes but never stop them. After chunks were
 * held back for long, it starts again from the pace that the tiles really kept. Owned by the main
 * loop.
 */
final class CutPace {
  private static final double FALL = 0.96;
  private static final double RISE = 1.02;
  private static final int LEAST_PAGES_A_TICK = 2;
  private static final int MEAN_TICKS = 8;

  /** A shorter hold is a hiccup, and says nothing of what the tiles can take. */
  private static final int LONG_HOLD_TICKS = 5;

  private static final double RAMP_RISE = 1.06;
  private static final double LEAST_RAMP_PAGES_A_TICK = 0.25;

  /** Time that went unused is made up for, up to this much. */
  private static final long SLACK_NANOS = 10 * Tuning.MILLIS;

  private final int pageBytes;
  private double limitBytesPerTick = Double.POSITIVE_INFINITY;
  private double rampBytesPerTick = Double.POSITIVE_INFINITY;
  private double meanBytesPerTick;
  private double meanBeforeHold;
  private int heldTicks;
  private long tickBytes;
  private long freeAtNanos;

  CutPace(int pageBytes, long nowNanos) {
    this.pageBytes = pageBytes;
    freeAtNanos = nowNanos;
  }

  /** {@code held} is whether all chunks are being held back. */
  void tick(boolean pressed, boolean held) {
    meanBytesPerTick += (tickBytes - meanBytesPerTick) / MEAN_TICKS;
    tickBytes = 0;
    limitBytesPerTick =
        pressed
            ? Math.max(
                (double) LEAST_PAGES_A_TICK * pageBytes,
                FALL * Math.min(limitBytesPerTick, meanBytesPerTick))
            : RISE * limitBytesPerTick;
    heldTicks = held ? heldTicks + 1 : 0;
    if (!held) {
      meanBeforeHold = meanBytesPerTick;
      rampBytesPerTick *= RAMP_RISE;
    } else if (heldTicks > LONG_HOLD_TICKS) {
      // What was let in before the hold has taken the tiles that time and the hold together.
      rampBytesPerTick =
          Math.max(
              LEAST_RAMP_PAGES_A_TICK * pageBytes,
              meanBeforeHold * MEAN_TICKS / (MEAN_TICKS + heldTicks));
    }
  }

  /** The first of the chunks, as many as are due. */
  List<ChunkRef> take(List<ChunkRef> chunks, long nowNanos) {
    freeAtNanos += Math.max(0, nowNanos - SLACK_NANOS - freeAtNanos);
    int taken = 0;
    while (taken < chunks.size() && nowNanos - freeAtNanos >= 0) {
      int bytes = chunks.get(taken++).bytes();
      tickBytes += bytes;
      // One large request must not hold up the others for long.
      double ticks =
          Math.max(
              Math.min(1, bytes / limitBytesPerTick),
              Math.min(MEAN_TICKS, bytes / rampBytesPerTick));
      freeAtNanos += (long) (ticks * Controller.TICK_NANOS);
    }
    return List.copyOf(chunks.subList(0, taken));
  }
}
