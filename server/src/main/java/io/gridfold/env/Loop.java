package io.gridfold.env;

import java.util.concurrent.Executor;

/** One thread that runs tasks in the order given. State machines that it owns need no locks. */
public interface Loop extends Executor {
  /** Monotonic time, for time-outs and pacing only. Any thread may read it. */
  long nanoTime();

  /** Runs the task on this loop, no sooner than the delay. Any thread may call this. */
  void schedule(long delayNanos, Runnable task);

  /** Runs the task again and again, with the period between the end of one run and the next. */
  default void every(long periodNanos, Runnable task) {
    schedule(
        periodNanos,
        () -> {
          task.run();
          every(periodNanos, task);
        });
  }
}
