package io.gridfold.ledger;

/**
 * Gateways under load all send on one beat, and their batches arrive a little apart. So a writer
 * waits a moment after the first of a beat, to make one chunk of them all, and the leader does so
 * to make one cut. Owned by the main loop.
 */
public final class Linger {
  private static final long NANOS = Beat.LOADED_NANOS / 10;

  private long untilNanos;

  public Linger(long nowNanos) {
    untilNanos = nowNanos - Beat.LOADED_NANOS;
  }

  /** Takes something that was sent on the beat. A straggler starts no second wait. */
  public void onArrival(long nowNanos) {
    if (nowNanos - untilNanos > Beat.LOADED_NANOS / 2) {
      untilNanos = nowNanos + NANOS;
    }
  }

  /** The later of this time and the wait's end. */
  public long delay(long dueNanos) {
    return untilNanos - dueNanos > 0 ? untilNanos : dueNanos;
  }
}
