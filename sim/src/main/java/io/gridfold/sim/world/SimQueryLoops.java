package io.gridfold.sim.world;

import io.gridfold.env.CoreLoad;
import io.gridfold.env.QueryLoops;
import java.util.ArrayDeque;

/**
 * Two query loops, each with a core of its own for what its searches are charged. The world owns
 * it.
 */
final class SimQueryLoops implements QueryLoops {
  private static final int COUNT = 2;
  private static final long USUAL_WAIT_NANOS = 100_000;
  private static final double OVERRUN_CHANCE = 0.02;

  private final SimProcess process;
  private final ArrayDeque<Runnable> searches = new ArrayDeque<>();
  private final CoreLoad load;
  private int busy;

  SimQueryLoops(SimProcess process) {
    this.process = process;
    load = new CoreLoad(process::nanoTime, () -> process.host.cpuNanos);
  }

  @Override
  public int count() {
    return COUNT;
  }

  @Override
  public void queue(Runnable search) {
    long readyAtNanos = process.nanoTime();
    searches.add(() -> {
      load.onBegin(readyAtNanos, process.nanoTime());
      search.run();
    });
    if (busy < COUNT) {
      busy++;
      searchAfter(process.delayNanos(USUAL_WAIT_NANOS, process.host.stallNanos / 10));
    }
  }

  private void searchAfter(long delayNanos) {
    process.submit(
        delayNanos,
        () -> {
          if (searches.isEmpty()) {
            busy--;
            return;
          }
          process.run(searches.remove());
          long tookNanos = process.taskNanos;
          process.taskNanos = 0;
          searchAfter(tookNanos);
        });
  }

  @Override
  public boolean runBriefly(Runnable part) {
    return !process.world.chance(OVERRUN_CHANCE) && process.runBriefly(part);
  }

  @Override
  public void handOver(Runnable answer) {
    answer.run();
  }

  @Override
  public CoreLoad load() {
    return load;
  }
}
