package io.gridfold.intake;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;

/**
 * How much one gateway may have with the prefixes' writers at once. It shrinks when a writer turns
 * a batch away and grows as batches commit, so that under overload requests wait at the gateway,
 * where waiting and timing out cost nothing. Owned by the main loop.
 */
final class SendWindow {
  private static final long FIRST_REST_NANOS = 10 * Tuning.MILLIS;
  private static final long LAST_REST_NANOS = 320 * Tuning.MILLIS;

  private final Context context;
  private long limitBytes;
  private long sentBytes;
  private long restNanos = FIRST_REST_NANOS;
  private long restUntilNanos;

  SendWindow(Context context) {
    this.context = context;
    limitBytes = 4L * context.tuning().pageBytes();
    restUntilNanos = context.nowNanos();
  }

  boolean isOpen() {
    return sentBytes <= limitBytes && context.nowNanos() - restUntilNanos >= 0;
  }

  void onSent(long bytes) {
    sentBytes += bytes;
  }

  /** A batch is with no writer any more, for whatever reason. */
  void onReturned(long bytes) {
    sentBytes -= bytes;
  }

  void onCommitted(long bytes) {
    limitBytes = Math.min(limitBytes + bytes / 4, context.tuning().memoryBytes() / 32);
    restNanos = FIRST_REST_NANOS;
  }

  void onTurnedAway() {
    if (context.nowNanos() - restUntilNanos >= 0) {
      limitBytes = Math.min(limitBytes, 2 * sentBytes) / 2;
      restUntilNanos = context.nowNanos() + restNanos;
      restNanos = Math.min(2 * restNanos, LAST_REST_NANOS);
    }
  }
}
