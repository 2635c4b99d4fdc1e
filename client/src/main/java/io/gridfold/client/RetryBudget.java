package io.gridfold.client;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * How many second attempts one client may make at nodes that are slow or refuse: one for every ten
 * calls, and ten more a second. Without it, a client would multiply the load just when the cluster
 * has too much. Thread-safe.
 */
final class RetryBudget {
  /** Enough for the calls that are open at a node when it is paused. */
  private static final double MOST = 200;

  private static final double FOR_A_CALL = 0.1;
  private static final double NANOS_FOR_ONE = (double) TimeUnit.MILLISECONDS.toNanos(100);

  private final LongSupplier nanoTime;
  private double saved = MOST;
  private long countedAtNanos;

  RetryBudget(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    countedAtNanos = nanoTime.getAsLong();
  }

  synchronized void onCall() {
    saved = Math.min(MOST, saved + FOR_A_CALL);
  }

  /** Pays for one attempt, if it can. */
  synchronized boolean spend() {
    long now = nanoTime.getAsLong();
    saved = Math.min(MOST, saved + (double) (now - countedAtNanos) / NANOS_FOR_ONE);
    countedAtNanos = now;
    if (saved < 1) {
      return false;
    }
    saved--;
    return true;
  }
}
