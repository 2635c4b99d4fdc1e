package io.gridfold.runtime;

import io.gridfold.env.Meters;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The threads of one class of work, which take its tasks in order. It never refuses a task: the
 * queue is bounded by its callers, which admit only so much work.
 */
final class Pool implements Executor {
  private record Task(Runnable work, long queuedAtNanos) {}

  private final BlockingQueue<Task> queue = new LinkedBlockingQueue<>();
  private final AtomicReferenceArray<@Nullable Task> running;
  private final LongConsumer queued;

  /** Starts all the threads, since each inherits the priority of the thread that starts it. */
  Pool(String name, int size, Runnable onStart, Meters meters) {
    running = new AtomicReferenceArray<>(size);
    queued = meters.gauge("gridfold_" + name + "_tasks_queued", "Tasks that wait for a thread");
    for (int i = 0; i < size; i++) {
      int index = i;
      Thread.ofPlatform().name(name + "-" + i).daemon().start(() -> work(index, onStart));
    }
  }

  private void work(int index, Runnable onStart) {
    try {
      onStart.run();
      while (true) {
        runNext(index);
      }
    } catch (Throwable failure) {
      Fatal.halt(failure);
    }
  }

  private void runNext(int index) throws InterruptedException {
    Task task = queue.take();
    running.setRelease(index, task);
    task.work.run();
    running.setRelease(index, null);
  }

  @Override
  public void execute(Runnable task) {
    queue.add(new Task(task, System.nanoTime()));
  }

  /** How long ago the oldest unfinished task was queued. */
  long oldestNanos() {
    long now = System.nanoTime();
    long oldestNanos = 0;
    for (int i = 0; i < running.length(); i++) {
      if (running.get(i) instanceof Task task) {
        oldestNanos = Math.max(oldestNanos, now - task.queuedAtNanos);
      }
    }
    return oldestNanos;
  }

  void sample() {
    queued.accept(queue.size());
  }
}
