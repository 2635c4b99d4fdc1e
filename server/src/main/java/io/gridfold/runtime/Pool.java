package io.gridfold.runtime;

import io.gridfold.env.Meters;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * A fixed set of threads at one scheduling priority. It never refuses a task: the queue is bounded
 * by its callers, which admit only so much work.
 */
final class Pool implements Executor {

  private final ThreadPoolExecutor threads;
  private final LongConsumer queued;

  /** Starts all the threads, since each inherits the priority of the thread that starts it. */
  Pool(String name, int size, int nice, Meters meters) {
    ThreadFactory named = Thread.ofPlatform().name(name + "-", 0).daemon().factory();
    threads =
        new ThreadPoolExecutor(
            size,
            size,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            work ->
                named.newThread(() -> {
                  if (nice > 0) {
                    Nice.set(nice);
                  }
                  work.run();
                }));
    threads.prestartAllCoreThreads();
    queued = meters.gauge("gridfold_" + name + "_tasks_queued", "Tasks that wait for a thread");
  }

  @Override
  public void execute(Runnable task) {
    threads.execute(Fatal.guard(task));
  }

  void sample() {
    queued.accept(threads.getQueue().size());
  }
}
