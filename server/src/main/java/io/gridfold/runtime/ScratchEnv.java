package io.gridfold.runtime;

import io.gridfold.env.Disk;
import io.gridfold.env.Env;
import io.gridfold.env.QueryLoops;
import io.gridfold.env.Voucher;
import java.nio.file.Path;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The world of a lone node that is thrown away: loops of its own, a folder, no peers, and the pools
 * of a real node. It is made of the real one's classes, since compiled code is bound to the classes
 * that it has seen. Closing it ends its work and closes its files. A task that fails stops only
 * this node. Any thread may call it.
 */
public final class ScratchEnv implements AutoCloseable {
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
  private final NettyLoop main = new NettyLoop("scratch", this::contain);
  private final NettyLoop consensus = new NettyLoop("scratch-consensus", this::contain);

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
            borrow(real.catchUp()),
            borrow(real.background()),
            borrow(real.io()),
            new LoopbackNetwork(main),
            new FileDisk(folder, files::add),
            Voucher.onHeap(),
            new SplittableRandom(),
            real.wallClock(),
            new PrometheusMeters(),
            new ContainedLoops(real.queryLoops()));
  }

  public Env env() {
    return env;
  }

  /** What has stopped its node, if anything has. */
  public @Nullable RuntimeException failure() {
    return failure.get();
  }

  /** Its state cannot be trusted after a failure, so no more runs. An error ends the process. */
  private Runnable contain(Runnable task) {
    return () -> {
      try {
        if (failure.get() == null) {
          task.run();
        }
      } catch (RuntimeException e) {
        failure.compareAndSet(null, e);
      }
    };
  }

  private Executor borrow(Executor pool) {
    return task -> {
      if (tasks.register() != 0) {
        return;
      }
      pool.execute(() -> {
        try {
          contain(task).run();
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

  private final class ContainedLoops implements QueryLoops {
    private final QueryLoops loops;

    ContainedLoops(QueryLoops loops) {
      this.loops = loops;
    }

    @Override
    public int count() {
      return loops.count();
    }

    @Override
    public void enter(IntConsumer task) {
      loops.enter(index -> contain(() -> task.accept(index)).run());
    }

    @Override
    public Executor loop(int index) {
      return task -> loops.loop(index).execute(contain(task));
    }

    @Override
    public void queue(Runnable search) {
      loops.queue(contain(search));
    }

    @Override
    public boolean runBriefly(Runnable part) {
      return loops.runBriefly(part);
    }

    @Override
    public boolean isCrowded() {
      return loops.isCrowded();
    }

    @Override
    public boolean isSwamped() {
      return loops.isSwamped();
    }
  }
}
