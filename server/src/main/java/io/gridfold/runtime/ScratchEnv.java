package io.gridfold.runtime;

import io.gridfold.env.Disk;
import io.gridfold.env.Env;
import io.gridfold.env.Loop;
import io.gridfold.env.Message;
import io.gridfold.env.Meters;
import io.gridfold.env.Network;
import io.gridfold.env.NodeId;
import io.gridfold.env.Wire;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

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
  private final Loop loop = new OneThread();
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
        loop, loop, loop, loop, loop, loop, new Echo(), disk, random, clock, Meters.NONE);
  }

  /** It lets the tasks that are due end, since an interrupt would look like a failed disk. */
  @Override
  public void close() {
    thread.close();
    files.forEach(Disk.Output::close);
    disk.delete("");
  }

  private final class OneThread implements Loop {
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

  /** Hands the node its own messages, by way of the bytes that a peer would get. */
  private final class Echo implements Network {
    private volatile Receiver receiver = (_, _) -> {};

    @Override
    public void listen(Receiver listener) {
      receiver = listener;
    }

    @Override
    public void send(NodeId to, Message message) {
      byte[] bytes = Wire.encode(message);
      loop.execute(() -> receiver.receive(to, Wire.decode(bytes, message.getClass())));
    }

    @Override
    public void learn(NodeId node, String address) {}
  }
}
