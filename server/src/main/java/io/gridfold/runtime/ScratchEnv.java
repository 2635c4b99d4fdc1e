package io.gridfold.runtime;

import io.gridfold.env.Disk;
import io.gridfold.env.Env;
import java.nio.file.Path;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;

/**
 * The world of a lone node that is thrown away: loops of its own, a folder, no peers, and the pools
 * of a real node. It is made of the real one's classes, since compiled code is bound to the classes
 * that it has seen. Closing it ends its work and closes its files. Any thread may call it.
 */
public final class ScratchEnv implements AutoCloseable {
  private final NettyLoop main = new NettyLoop("scratch");
  private final NettyLoop consensus = new NettyLoop("scratch-consensus");

  /** Has a party for each task that is in a pool, and one more until it is closed. */
  private final Phaser tasks = new Phaser(1);

  /** A node never closes its logs, and a deleted file keeps its room while it is open. */
  private final Queue<Disk.Output> files = new ConcurrentLinkedQueue<>();

  private final Env env;

  public ScratchEnv(Env real, Path folder) {
    env =
        new Env(
            main,
            consensus,
            borrow(real.foreground()),
            borrow(real.folding()),
            borrow(real.heavy()),
            borrow(real.background()),
            borrow(real.io()),
            new LoopbackNetwork(main),
            new FileDisk(folder, files::add),
            new SplittableRandom(),
            real.wallClock(),
            new PrometheusMeters(),
            real.queryLoops());
  }

  public Env env() {
    return env;
  }

  private Executor borrow(Executor pool) {
    return task -> {
      if (tasks.register() != 0) {
        return;
      }
      pool.execute(() -> {
        try {
          task.run();
        } finally {
          tasks.arriveAndDeregister();
        }
      });
    };
  }

  /** It lets the pools' tasks end, since an interrupt would look like a failed disk. */
  @Override
  public void close() {
    main.close();
    consensus.close();
    tasks.awaitAdvance(tasks.arriveAndDeregister());
    files.forEach(Disk.Output::close);
  }
}
