package io.gridfold.env;

import static io.gridfold.env.Tuning.MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class CoreLoadTest {
  private long nowNanos;
  private long cpuNanos;
  private final CoreLoad load = new CoreLoad(() -> nowNanos, () -> cpuNanos);
  private final Executor feed = load.asFeed(Runnable::run);

  @Test
  void theFeedsCostIsThatOfItsOwnTasksAndFollowsItsRateAtOnce() {
    applyFor(30_000, 1);
    assertEquals(0.2, load.feedCores(), 0.02);
    applyFor(1_000, 3);
    assertEquals(0.6, load.feedCores(), 0.06);
  }

  /** A batch takes 2 ms, and other work takes 4 ms of every 10. */
  private void applyFor(int millis, int batches) {
    for (int passed = 0; passed < millis; passed += 10) {
      nowNanos += 10 * MILLIS;
      cpuNanos += 4 * MILLIS;
      load.chargeFeed(1_000L * batches, 0);
      feed.execute(() -> cpuNanos += 2 * MILLIS * batches);
    }
  }
}
