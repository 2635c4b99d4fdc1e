package io.gridfold.runtime;

import io.gridfold.env.Disk;
import io.gridfold.env.Env;
import io.gridfold.env.Loop;
import io.gridfold.env.Meters;
import io.gridfold.env.QueryLoops;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * The world of a lone node that is thrown away: one thread for all its work, a folder, and no
 * socket. Closing it ends the thread, closes the files and deletes the folder. Any thread may call
 * it.
 */
public final class ScratchEnv implements AutoCloseable {
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("scratch").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final OneThread loop = new OneThread();
  private final Disk disk;

  /** A node never closes its logs, and a deleted file keeps its room while it is open. */
  private final Queue<Disk.Output> files = new ConcurrentLinkedQueue<>();

  public ScratchEnv(Path folder) {
    disk = new FileDisk(folder, files::add);
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  public Env env() {
    var random = new SplittableRandom();
    var clock = InstantSource.system();
    return new Env(
        loop, loop, loop, loop, loop, loop, new Echo(loop), disk, random, clock, Meters.NONE, loop);
  }

  /** It lets the tasks that are due end, since an interrupt would look like a failed disk. */
  @Override
  public void close() {
    thread.close();
    files.forEach(Disk.Output::close);
    disk.delete("");
  }

  private final class OneThread implements Loop, QueryLoops {
    @Override
    public int count() {
      return 1;
    }

    @Override
    public void enter(IntConsumer task) {
      execute(() -> task.accept(0));
    }

    @Override
    public Executor loop(int index) {
      return this;
    }

    @Override
    public void queue(Runnable search) {
      execute(search);
    }

    @Override
    public boolean runBriefly(Runnable part) {
      part.run();
      return true;
    }

    @Override
    public boolean isCrowded() {
      return false;
    }

    @Override
    public long nanoTime() {
      return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      var _ = thread.schedule(Fatal.guard(task), delayNanos, TimeUnit.NANOSECONDS);
    }
  }
}
