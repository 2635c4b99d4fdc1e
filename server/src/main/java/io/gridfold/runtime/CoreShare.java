package io.gridfold.runtime;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.TokenBucket;
import io.gridfold.env.Turn;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Holds some threads to so many cores together while the node is crowded, by pausing each where it
 * gives way. Any thread may call.
 */
public final class CoreShare {
  /** Shorter pauses would cost more in wake-ups than they give. */
  public static final long PAUSE_NANOS = MILLIS;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long SLICE_NANOS = 100_000;
  private static final long UNREAD = -1;

  /** Most of a longer one probably ran before the node was crowded. */
  private static final long LONGEST_SLICE_NANOS = 5 * MILLIS;

  private final LongSupplier clock;
  private final BooleanSupplier crowded;
  private final DoubleSupplier cores;

  /** Its tokens are nanoseconds of the whole share. */
  private final TokenBucket time;

  CoreShare(LongSupplier clock, BooleanSupplier crowded, DoubleSupplier cores) {
    this.clock = clock;
    this.crowded = crowded;
    this.cores = cores;
    time = new TokenBucket(SECONDS, 0, clock.getAsLong());
  }

  /** Puts the calling thread under this share for good. */
  void join() {
    long[] sliceAtNanos = {clock.getAsLong()};
    long[] usedNanos = {UNREAD};
    Turn.follow(() -> {
      if (clock.getAsLong() - sliceAtNanos[0] >= SLICE_NANOS) {
        long beforeNanos = usedNanos[0];
        // The thread's clock takes a system call, so it is read only while its time is charged.
        usedNanos[0] = crowded.getAsBoolean() ? THREADS.getCurrentThreadCpuTime() : UNREAD;
        long untilNanos =
            pay(Math.min(beforeNanos, usedNanos[0]) == UNREAD ? 0 : usedNanos[0] - beforeNanos);
        while (mustPause(untilNanos)) {
          LockSupport.parkNanos(PAUSE_NANOS);
        }
        sliceAtNanos[0] = clock.getAsLong();
      }
    });
  }

  /** Counts the CPU time that a thread has just used, and says until when it should pause. */
  public long pay(long ranNanos) {
    long now = clock.getAsLong();
    if (!crowded.getAsBoolean()) {
      return now;
    }
    long costNanos =
        (long) ((double) Math.min(ranNanos, LONGEST_SLICE_NANOS) / cores.getAsDouble());
    long untilNanos = now + time.borrow((double) costNanos, now) + costNanos;
    return untilNanos - now > PAUSE_NANOS ? untilNanos : now;
  }

  /** Whether a thread that has paid must pause for {@link #PAUSE_NANOS}, and then ask again. */
  public boolean mustPause(long untilNanos) {
    return untilNanos - clock.getAsLong() > 0 && crowded.getAsBoolean();
  }
}
