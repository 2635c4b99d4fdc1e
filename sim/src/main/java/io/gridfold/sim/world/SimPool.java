package io.gridfold.sim.world;

import io.gridfold.runtime.CoreShare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Threads on limited cores, which take tasks in order. The world owns it. */
final class SimPool implements Executor {
  private record Task(Runnable work, long queuedAtNanos) {}

  private final NodeThreads threads;
  private final World world;
  private final ArrayDeque<SimThread> idle = new ArrayDeque<>();
  private final ArrayDeque<Task> queue = new ArrayDeque<>();
  private final List<Task> running = new ArrayList<>();

  /** See {@link SimThread}. */
  boolean stepped;

  SimPool(NodeThreads threads, int size, int nice, @Nullable CoreShare share) {
    this.threads = threads;
    world = threads.process.world;
    while (idle.size() < size) {
      idle.add(new SimThread(threads, nice, share));
    }
  }

  @Override
  public void execute(Runnable task) {
    threads.emit(() -> {
      queue.add(new Task(task, world.nowNanos()));
      if (idle.poll() instanceof SimThread thread) {
        threads.wake(thread, () -> runNext(thread));
      }
    });
  }

  long oldestNanos() {
    return running.isEmpty() ? 0 : world.nowNanos() - running.getFirst().queuedAtNanos;
  }

  private void runNext(SimThread thread) {
    if (!(queue.poll() instanceof Task task)) {
      idle.addFirst(thread);
      return;
    }
    running.add(task);
    Runnable work =
        () -> {
          threads.spend(Cost.TASK, 1);
          task.work.run();
        };
    Runnable then =
        () -> {
          running.remove(task);
          runNext(thread);
        };
    if (stepped) {
      thread.runStepped(work, then);
    } else {
      thread.run(work, then);
    }
  }
}
