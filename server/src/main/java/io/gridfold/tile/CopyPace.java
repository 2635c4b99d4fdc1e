package io.gridfold.tile;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import java.util.function.LongConsumer;

/** Spreads a node's copying over time, so that the main job goes on. Owned by the main loop. */
final class CopyPace {
  private final Context context;
  private final LongConsumer bytesCounter;
  private long freeAtNanos;

  CopyPace(Context context) {
    this.context = context;
    freeAtNanos = context.nowNanos();
    bytesCounter =
        context.counter("gridfold_copied_bytes_total", "Bytes of tiles asked from peers.");
  }

  /** Runs the task when it is the turn of this many bytes. */
  void take(int bytes, Runnable task) {
    long waitNanos = Math.max(0, freeAtNanos - context.nowNanos());
    freeAtNanos =
        context.nowNanos()
            + waitNanos
            + bytes * Tuning.SECONDS / context.tuning().copyBytesPerSecond();
    bytesCounter.accept(bytes);
    context.loop().schedule(waitNanos, task);
  }
}
