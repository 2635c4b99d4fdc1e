package io.gridfold.env;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One thread that runs tasks in the order given. State machines that it owns need no locks. */
public interface Loop extends Executor {
  /** Monotonic time, for time-outs and pacing only. Any thread may read it. */
  long nanoTime();

  /** The CPU time of the calling thread, which may be any. Only differences mean something. */
  default long cpuNanos() {
    return nanoTime();
  }

  /** Runs the task on this loop, no sooner than the delay. Any thread may call this. */
  void schedule(long delayNanos, Runnable task);

  /**
   * As {@link #schedule}, and gives a way to call the task off, for this loop to use. That says
   * whether it did so. A loop need not, since it only spares a wake-up.
   */
  default BooleanSupplier scheduleUnlessCalledOff(long delayNanos, Runnable task) {
    schedule(delayNanos, task);
    return () -> false;
  }

  /**
   * Schedules the next run of a periodic task, one period from now. A loop may move it by up to
   * half of that, so that its periodic tasks share their wake-ups.
   */
  default void scheduleNext(long periodNanos, Runnable task) {
    schedule(periodNanos, task);
  }

  /** Runs the task again and again; see {@link #scheduleNext}. */
  default void every(long periodNanos, Runnable task) {
    scheduleNext(
        periodNanos,
        () -> {
          task.run();
          every(periodNanos, task);
        });
  }

  /**
   * Takes an unexpected failure of work that only reads. Such work leaves no state behind, so a
   * real node logs it and goes on, while a test stops at it. Any thread may call this.
   */
  default void onReadFailed(RuntimeException failure) {
    throw failure;
  }

  /** Does some work on another executor, and hands its result back on this loop. */
  default <T extends @Nullable Object> void offload(
      Executor executor, Supplier<T> work, Consumer<T> then) {
    executor.execute(() -> {
      T result = work.get();
      execute(() -> then.accept(result));
    });
  }

  /**
   * Goes on, on this loop, when a future ends. An exception from either callback is not swallowed.
   */
  default <T extends @Nullable Object> void after(
      CompletableFuture<T> future, Consumer<T> onResult, Consumer<Throwable> onFailure) {
    var _ =
        future.whenComplete((result, failure) ->
            execute(() -> {
              if (failure == null) {
                onResult.accept(result);
              } else {
                onFailure.accept(
                    failure instanceof CompletionException && failure.getCause() != null
                        ? failure.getCause()
                        : failure);
              }
            }));
  }

  /** As above, for a future whose failure stops the node. */
  default <T extends @Nullable Object> void after(
      CompletableFuture<T> future, Consumer<T> onResult) {
    after(
        future,
        onResult,
        failure -> {
          throw new IllegalStateException(failure);
        });
  }
}
