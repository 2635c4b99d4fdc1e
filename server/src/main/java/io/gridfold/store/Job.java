package io.gridfold.store;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Work that takes one step at a time on a pool, and queues itself again until none is left. Any
 * thread may run it, which only wakes it. An exception that escapes a step escapes to the pool.
 */
final class Job implements Runnable {
  private final Executor pool;
  private final BooleanSupplier step;

  /** Calls that it has not yet answered. It is queued or running unless this is 0. */
  private final AtomicInteger wakes = new AtomicInteger();

  /** The step returns whether there was anything to do. */
  Job(Executor pool, BooleanSupplier step) {
    this.pool = pool;
    this.step = step;
  }

  @Override
  public void run() {
    if (wakes.getAndIncrement() == 0) {
      pool.execute(this::work);
    }
  }

  private void work() {
    int answered = wakes.get();
    if (step.getAsBoolean() || wakes.addAndGet(-answered) > 0) {
      pool.execute(this::work);
    }
  }
}
