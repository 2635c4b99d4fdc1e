package io.gridfold.runtime;

import io.gridfold.env.Meters;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongConsumer;

/**
 * The threads of one class of work, which take its tasks in order. It never refuses a task: the
 * queue is bounded by its callers, which admit only so much work.
 */
final class Pool implements Executor {
  private final BlockingQueue<Runnable> queue = new LinkedBlockingQueue<>();
  private final LongConsumer queued;

  /** Starts all the threads, since each inherits the priority of the thread that starts it. */
  Pool(String name, int size, Runnable onStart, Meters meters) {
    queued = meters.gauge("gridfold_" + name + "_tasks_queued", "Tasks that wait for a thread");
    for (int i = 0; i < size; i++) {
      Thread.ofPlatform().name(name + "-" + i).daemon().start(() -> work(onStart));
    }
  }

  private void work(Runnable onStart) {
    try {
      onStart.run();
      while (true) {
        runNext();
      }
    } catch (Throwable failure) {
      Fatal.halt(failure);
    }
  }

  /** A method of its own, so that an idle thread does not keep its last task's memory. */
  private void runNext() throws InterruptedException {
    queue.take().run();
  }

  @Override
  public void execute(Runnable task) {
    queue.add(task);
  }

  void sample() {
    queued.accept(queue.size());
  }
}
