package io.gridfold.sim.world;

import io.gridfold.runtime.CoreShare;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Threads on limited cores, which take tasks in order. The world owns it. */
final class SimPool implements Executor {
  private final NodeThreads threads;
  private final ArrayDeque<SimThread> idle = new ArrayDeque<>();
  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();

  /** See {@link SimThread}. */
  boolean stepped;

  SimPool(NodeThreads threads, int size, int nice, @Nullable CoreShare share) {
    this.threads = threads;
    while (idle.size() < size) {
      idle.add(new SimThread(threads, nice, share));
    }
  }

  @Override
  public void execute(Runnable task) {
    threads.emit(() -> {
      queue.add(task);
      if (idle.poll() instanceof SimThread thread) {
        threads.wake(thread, () -> runNext(thread));
      }
    });
  }

  private void runNext(SimThread thread) {
    if (!(queue.poll() instanceof Runnable task)) {
      idle.addFirst(thread);
      return;
    }
    Runnable work =
        () -> {
          threads.spend(Cost.TASK, 1);
          task.run();
        };
    Runnable then = () -> runNext(thread);
    if (stepped) {
      thread.runStepped(work, then);
    } else {
      thread.run(work, then);
    }
  }
}
