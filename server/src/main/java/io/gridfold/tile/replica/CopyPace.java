package io.gridfold.tile.replica;

import io.gridfold.env.TokenBucket;
import io.gridfold.ledger.Context;
import io.gridfold.peer.BulkCalls;
import java.util.function.LongConsumer;

/**
 * Bounds all of a node's copies together, in bytes a second and in steps in flight, so that the
 * main job goes on. Owned by the main loop.
 */
final class CopyPace {
  /** They take heap here, and the feed's slices queue behind them on their links. */
  private static final int STEPS_IN_FLIGHT = 8;

  /** One is read, one travels, one is written, and one covers a sync. */
  private static final int STEPS_OF_ONE_PASS = 4;

  final BulkCalls calls;

  private final Context context;
  private final TokenBucket bucket;
  private final LongConsumer tileBytes;
  private final LongConsumer hourBytes;
  private int passes;

  CopyPace(Context context) {
    this.context = context;
    calls = new BulkCalls(context.loop(), context.peers());
    bucket = new TokenBucket((double) context.tuning().copyBytesPerSecond(), 0, context.nowNanos());
    hourBytes =
        context.counter("gridfold_old_hours_bytes_total", "Bytes of old hours asked from peers.");
    tileBytes = context.counter("gridfold_copied_bytes_total", "Bytes of tiles asked from peers.");
  }

  void onBegin() {
    passes++;
  }

  void onEnd() {
    passes--;
  }

  boolean isInUse() {
    return passes > 0;
  }

  /** How many steps each {@link CopyPass} may have in flight just now. */
  int stepsEach() {
    return Math.clamp(STEPS_IN_FLIGHT / passes, 1, STEPS_OF_ONE_PASS);
  }

  /** Runs the task when it is the turn of this many bytes, of which a share counts. */
  void take(int bytes, double pacedShare, boolean ofHour, Runnable task) {
    (ofHour ? hourBytes : tileBytes).accept(bytes);
    context.loop().schedule(bucket.borrow(bytes * pacedShare, context.nowNanos()), task);
  }
}
