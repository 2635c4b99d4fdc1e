package io.gridfold.sim;

import io.gridfold.sim.check.Report;
import io.gridfold.sim.world.World;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs a range of seeds on several threads, each seed on one. Every twentieth positive seed brings
 * its negative along, which has a crowd.
 */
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

  private static final int SEEDS_PER_CROWD = 20;
  private static final int SEEDS_PER_NEWS = 2_000;

  private final Function<World, Report> trial;
  private final AtomicLong done = new AtomicLong();
  private final SortedMap<String, Count> counts = new ConcurrentSkipListMap<>();
  private final SortedMap<Long, Throwable> failures = new ConcurrentSkipListMap<>();

  /**
   * Runs the seeds, both ends included, and tells of progress and of each failure. It starts no
   * more once so many have failed.
   */
  Sweep(
      Function<World, Report> trial,
      long first,
      long last,
      int threads,
      int mostFailures,
      Consumer<String> news) {
    this.trial = trial;
    var next = new AtomicLong(first);
    try (var pool = new ForkJoinPool(threads)) {
      for (int i = 0; i < threads; i++) {
        pool.execute(() -> {
          for (long seed = next.getAndIncrement();
              seed <= last && failures.size() < mostFailures;
              seed = next.getAndIncrement()) {
            run(seed, news);
            if (seed > 0 && seed % SEEDS_PER_CROWD == 0) {
              run(-seed, news);
            }
          }
        });
      }
    }
  }

  private void run(long seed, Consumer<String> news) {
    try {
      trial
          .apply(new World(seed))
          .figures()
          .forEach((name, n) -> counts.merge(name, new Count(n, Long.signum(n)), Count::plus));
    } catch (RuntimeException | Error failure) {
      failures.put(seed, failure);
      news.accept("seed " + seed + " failed: " + failure.getMessage());
    }
    long count = done.incrementAndGet();
    if (count % SEEDS_PER_NEWS == 0) {
      news.accept(count + " seeds so far");
    }
  }

  long seeds() {
    return done.get();
  }

  Map<String, Count> counts() {
    return counts;
  }

  Map<Long, Throwable> failures() {
    return failures;
  }
}
