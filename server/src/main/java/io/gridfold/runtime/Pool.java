package io.gridfold.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.gridfold.env.Meters;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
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
  private static final int PRIO_PROCESS = 0;

  private final ThreadPoolExecutor threads;
  private final LongConsumer queued;

  /**
   * Starts all the threads, since each inherits the priority of the thread that starts it.
   *
   * @param nice from 0 to 19; every 3 more about halve a thread's share of a busy core
   */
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

  /** Java's own thread priorities do nothing on Linux, where setpriority acts on one thread. */
  @SuppressWarnings("restricted")
  private static final class Nice {
    private static final MethodHandle SET_PRIORITY =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

    static void set(int nice) {
      try {
        // It fails only if the whole process is nicer than this already.
        int _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, 0, nice);
      } catch (Throwable failure) {
        Fatal.halt(failure);
      }
    }
  }
}
