package io.gridfold.sim;

import io.gridfold.sim.world.World;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** Runs a range of seeds on several threads, each seed on one. */
final class Sweep {
  /**
   * One counter over all the seeds that passed.
   *
   * @param seeds in how many of them it was not zero
   */
  record Count(long total, long seeds) {
    Count plus(Count other) {
      return new Count(total + other.total, seeds + other.seeds);
    }
  }

  private final SortedMap<String, Count> counts = new ConcurrentSkipListMap<>();
  private final SortedMap<Long, Throwable> failures = new ConcurrentSkipListMap<>();

  /** Runs the seeds, both ends included, and tells of each failure as it happens. */
  Sweep(long first, long last, int threads, BiConsumer<Long, Throwable> onFailure) {
    var next = new AtomicLong(first);
    try (var pool = new ForkJoinPool(threads)) {
      for (int i = 0; i < threads; i++) {
        pool.execute(() -> {
          for (long seed = next.getAndIncrement(); seed <= last; seed = next.getAndIncrement()) {
            run(seed, onFailure);
          }
        });
      }
    }
  }

  private void run(long seed, BiConsumer<Long, Throwable> onFailure) {
    try {
      Simulation.run(new World(seed))
          .figures()
          .forEach((name, n) -> counts.merge(name, new Count(n, Long.signum(n)), Count::plus));
    } catch (RuntimeException | Error failure) {
      failures.put(seed, failure);
      onFailure.accept(seed, failure);
    }
  }

  Map<String, Count> counts() {
    return counts;
  }

  Map<Long, Throwable> failures() {
    return failures;
  }
}
