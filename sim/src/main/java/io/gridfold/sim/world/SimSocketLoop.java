package io.gridfold.sim.world;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/** A loop for clients' sockets on limited cores. It takes requests and replies in order. */
final class SimSocketLoop implements Executor {
  private final NodeThreads threads;
  private final SimThread thread;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean awake;

  SimSocketLoop(NodeThreads threads) {
    this.threads = threads;
    thread = new SimThread(threads, 0, null);
  }

  @Override
  public void execute(Runnable task) {
    threads.emit(() -> {
      tasks.add(task);
      if (!awake) {
        awake = true;
        threads.wake(thread, this::runNext);
      }
    });
  }

  private void runNext() {
    awake = !tasks.isEmpty();
    if (tasks.poll() instanceof Runnable task) {
      thread.run(
          () -> {
            threads.spend(Cost.CLIENT_TASK, 1);
            task.run();
          },
          this::runNext);
    }
  }
}
