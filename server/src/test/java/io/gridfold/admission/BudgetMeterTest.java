package io.gridfold.admission;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.CoreLoad;
import org.junit.jupiter.api.Test;

/** One core with no queries, on a fake clock. The usual feed takes a quarter of it. */
class BudgetMeterTest {
  private long nowNanos;
  private final CoreLoad load = new CoreLoad(() -> nowNanos, () -> 0);
  private final BudgetMeter meter = new BudgetMeter(new QueryGate(null, null, 1L << 30), load, 0);

  /** Gives the rate over its floor at the end. */
  private double feed(double timesUsual, int seconds) {
    double overFloor = 0;
    for (int step = 0; step < 20 * seconds; step++) {
      nowNanos += 50 * MILLIS;
      load.chargeFeed((long) (timesUsual * 1e6), (long) (timesUsual * 50 * MILLIS / 4));
      overFloor = meter.measure(0, 0, 0, 1, nowNanos).feed();
    }
    return overFloor;
  }

  @Test
  void aFeedKeepsItsFloorThroughAnOutage() {
    assertEquals(0.8, feed(1, 60), 0.01);
    nowNanos += 25 * SECONDS;
    assertTrue(feed(1, 2) < 0.9);
  }

  @Test
  void theFloorFollowsAFeedThatHasShrunk() {
    feed(1, 60);
    feed(0.5, 60);
    assertTrue(feed(1, 1) > 1.3);
  }
}
