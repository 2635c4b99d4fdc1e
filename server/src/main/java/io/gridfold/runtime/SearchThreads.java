package io.gridfold.runtime;

import io.gridfold.env.CoreLoad;
import io.gridfold.env.QueryLoops;
import io.gridfold.env.Turn;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The real {@link QueryLoops}, which follow a {@link SearchQueue}. Any thread may call. */
final class SearchThreads implements QueryLoops {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final int count;
  private final SearchQueue searches =
      new SearchQueue(System::nanoTime, THREADS::getCurrentThreadCpuTime);

  @SuppressWarnings("ThreadLocalUsage") // Tests make several in one process.
  private final ThreadLocal<SearchQueue.@Nullable Worker> own = new ThreadLocal<>();

  SearchThreads(int count, int nice) {
    this.count = count;
    for (int i = 0; i < count; i++) {
      var woken = new Semaphore(0);
      SearchQueue.Worker worker = searches.addWorker(woken::release);
      Thread.ofPlatform()
          .name("search-" + i)
          .daemon()
          .start(Fatal.guard(() -> work(worker, woken, nice)));
    }
  }

  private void work(SearchQueue.Worker worker, Semaphore woken, int nice) {
    Nice.set(nice);
    own.set(worker);
    try {
      while (true) {
        woken.acquire();
        takeTurn(worker);
      }
    } catch (InterruptedException e) {
      Fatal.halt(e);
    }
  }

  private static void takeTurn(SearchQueue.Worker worker) {
    while (worker.next() instanceof Runnable step) {
      step.run();
    }
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public void queue(Runnable search) {
    searches.add(search);
  }

  @Override
  public boolean runBriefly(Runnable part) {
    return Turn.runUntil(Objects.requireNonNull(own.get())::hasOverrun, part);
  }

  @Override
  public void handOver(Runnable answer) {
    Objects.requireNonNull(own.get()).handOver(answer);
  }

  @Override
  public CoreLoad load() {
    return searches.load();
  }
}
