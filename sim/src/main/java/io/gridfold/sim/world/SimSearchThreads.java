package io.gridfold.sim.world;

import io.gridfold.env.CoreLoad;
import io.gridfold.env.QueryLoops;
import io.gridfold.env.Turn;
import io.gridfold.runtime.SearchQueue;
import io.gridfold.runtime.SharePolicy;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Query loops on limited cores, which follow the real {@link SearchQueue}. The world owns it. */
final class SimSearchThreads implements QueryLoops {
  private final NodeThreads threads;
  private final int count;
  private final SearchQueue searches;
  private SearchQueue.@Nullable Worker own;

  SimSearchThreads(NodeThreads threads, int count) {
    this.threads = threads;
    this.count = count;
    searches =
        new SearchQueue(
            threads.process::nanoTime, () -> Objects.requireNonNull(threads.running).cpuNanos());
    for (int i = 0; i < count; i++) {
      var _ = new Searcher();
    }
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public void queue(Runnable search) {
    threads.emit(() -> searches.add(search));
  }

  @Override
  public boolean runBriefly(Runnable part) {
    return Turn.runUntil(Objects.requireNonNull(own)::hasOverrun, part);
  }

  @Override
  public void handOver(Runnable answer) {
    Objects.requireNonNull(own).handOver(answer);
  }

  @Override
  public CoreLoad load() {
    return searches.load();
  }

  private final class Searcher {
    private final SimThread thread = new SimThread(threads, SharePolicy.NICE, null);
    private final SearchQueue.Worker worker = searches.addWorker(this::wake);

    private void wake() {
      threads.emit(() -> threads.wake(thread, this::goOn));
    }

    private void goOn() {
      if (worker.next() instanceof Runnable step) {
        thread.run(() -> run(step), this::goOn);
      }
    }

    private void run(Runnable step) {
      own = worker;
      try {
        threads.spend(Cost.CLIENT_TASK, 1);
        step.run();
      } finally {
        own = null;
      }
    }
  }
}
