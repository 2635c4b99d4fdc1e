package io.gridfold.runtime;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.env.Turn;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;

/**
 * Holds some threads to so many cores together while the node is crowded, by pausing each where it
 * gives way. Any thread may join.
 */
final class CoreShare {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long SLICE_NANOS = 100_000;

  /** Most of a longer one probably ran before the node was crowded. */
  private static final long LONGEST_SLICE_NANOS = 5 * MILLIS;

  /** Shorter pauses would cost more in wake-ups than they give. */
  private static final long PAUSE_NANOS = MILLIS;

  private final BooleanSupplier crowded;
  private final DoubleSupplier cores;

  /** When the time that the threads have used will have been earned. */
  private final AtomicLong earnedAtNanos = new AtomicLong(System.nanoTime());

  CoreShare(BooleanSupplier crowded, DoubleSupplier cores) {
    this.crowded = crowded;
    this.cores = cores;
  }

  /** Puts the calling thread under this share for good, at a priority. */
  void join(int nice) {
    Nice.set(nice);
    long[] sliceAtNanos = {System.nanoTime()};
    long[] usedNanos = {THREADS.getCurrentThreadCpuTime()};
    Turn.follow(() -> {
      if (System.nanoTime() - sliceAtNanos[0] >= SLICE_NANOS) {
        long beforeNanos = usedNanos[0];
        usedNanos[0] = THREADS.getCurrentThreadCpuTime();
        if (crowded.getAsBoolean()) {
          pay(Math.min(usedNanos[0] - beforeNanos, LONGEST_SLICE_NANOS));
        }
        sliceAtNanos[0] = System.nanoTime();
      }
    });
  }

  private void pay(long ranNanos) {
    long costNanos = (long) ((double) ranNanos / cores.getAsDouble());
    long now = System.nanoTime();
    long untilNanos = earnedAtNanos.updateAndGet(at -> now + Math.max(0, at - now) + costNanos);
    if (untilNanos - now > PAUSE_NANOS) {
      while (untilNanos - System.nanoTime() > 0 && crowded.getAsBoolean()) {
        LockSupport.parkNanos(PAUSE_NANOS);
      }
    }
  }
}
