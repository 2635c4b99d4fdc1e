package io.gridfold.sim.load;

import static io.gridfold.env.Tuning.MILLIS;

import java.util.Arrays;

/** How one class of requests fared. The world owns it. */
final class Tally {
  private long[] nanos = new long[16];
  int succeeded;
  int failed;
  long lastFailureNanos;

  void succeed(long tookNanos) {
    nanos = succeeded < nanos.length ? nanos : Arrays.copyOf(nanos, 2 * succeeded);
    nanos[succeeded++] = tookNanos;
  }

  void fail(long atNanos) {
    failed++;
    lastFailureNanos = Math.max(lastFailureNanos, atNanos);
  }

  /** A quantile of the successes' times, or 0 if there were none. */
  long millis(double quantile) {
    Arrays.sort(nanos, 0, succeeded);
    return succeeded == 0 ? 0 : nanos[(int) Math.ceil(quantile * succeeded) - 1] / MILLIS;
  }
}
