package io.gridfold.bench.load;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/** Nanoseconds since 1970, read from the wall clock once and monotonic from then on. */
public final class Clock {
  @SuppressWarnings("TimeInStaticInitializer") // Only the difference of two clocks is kept.
  private static final long OFFSET_NANOS =
      Duration.between(Instant.EPOCH, Instant.now()).toNanos() - System.nanoTime();

  private Clock() {}

  public static long nanos() {
    return System.nanoTime() + OFFSET_NANOS;
  }

  public static long millis() {
    return nanos() / 1_000_000;
  }

  public static double secondsSince(long startNanos) {
    return (nanos() - startNanos) / 1e9;
  }

  /** Finer than {@link Thread#sleep} promises to be. */
  public static void sleepUntil(long dueNanos) throws InterruptedException {
    for (long left = dueNanos - nanos(); ; left = dueNanos - nanos()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      if (left <= 0) {
        return;
      }
      LockSupport.parkNanos(left);
    }
  }
}
