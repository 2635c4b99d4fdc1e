package io.gridfold.control;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.ChunkRef;
import java.util.List;

/**
 * How fast the leader puts chunks in cuts. The pace falls while a node cannot keep up with merging
 * and rises otherwise, so that under overload rows wait before their cut, where no query waits for
 * them. It has a floor, so a sick node can slow writes but never stop them. Owned by the main loop.
 */
final class CutPace {
  private static final double FALL = 0.96;
  private static final double RISE = 1.02;
  private static final int LEAST_PAGES_A_TICK = 2;

  /** Time that went unused is made up for, up to this much. */
  private static final long SLACK_NANOS = 10 * Tuning.MILLIS;

  private final double leastBytesPerTick;
  private double limitBytesPerTick = Double.POSITIVE_INFINITY;
  private double meanBytesPerTick;
  private long tickBytes;
  private long freeAtNanos;

  CutPace(int pageBytes, long nowNanos) {
    leastBytesPerTick = (double) LEAST_PAGES_A_TICK * pageBytes;
    freeAtNanos = nowNanos;
  }

  void tick(boolean pressed) {
    meanBytesPerTick += (tickBytes - meanBytesPerTick) / 8;
    tickBytes = 0;
    limitBytesPerTick =
        pressed
            ? Math.max(leastBytesPerTick, FALL * Math.min(limitBytesPerTick, meanBytesPerTick))
            : RISE * limitBytesPerTick;
  }

  /** The first of the chunks, as many as are due. */
  List<ChunkRef> take(List<ChunkRef> chunks, long nowNanos) {
    freeAtNanos += Math.max(0, nowNanos - SLACK_NANOS - freeAtNanos);
    int taken = 0;
    while (taken < chunks.size() && nowNanos - freeAtNanos >= 0) {
      int bytes = chunks.get(taken++).bytes();
      tickBytes += bytes;
      // One large request must not hold up the others for long.
      freeAtNanos += (long) (Math.min(1, bytes / limitBytesPerTick) * Controller.TICK_NANOS);
    }
    return List.copyOf(chunks.subList(0, taken));
  }
}
