package io.gridfold.tile;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.env.Env;
import io.gridfold.env.Loop;
import io.gridfold.env.Tuning;
import java.util.ArrayDeque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryQueueTest implements Loop, QueryQueue.Query {
  private final ArrayDeque<Runnable> pool = new ArrayDeque<>();
  private long nowNanos;
  private final QueryQueue queue =
      new QueryQueue(new Env(this, null, this, null, null, null, null, null, null, null, null));
  private int served;
  private int turnedAway;
  private int backedUp;

  @ParameterizedTest
  @CsvSource({"1000, 500, 1000", "1000, 700, 64", "20, 2000, 20", "20, 3000, 0"})
  void aStallTurnsAwayOnlyALongOrHopelessQueue(int queries, long stallMillis, int expected) {
    for (int i = 0; i < queries; i++) {
      queue.add(this);
    }
    nowNanos += stallMillis * Tuning.MILLIS;
    while (!pool.isEmpty()) {
      pool.remove().run();
    }
    assertEquals(queries - 1, backedUp);
    assertEquals(expected, served);
    assertEquals(queries - expected, turnedAway);
  }

  @Override
  public void run() {
    served++;
    backedUp += queue.isBackedUp() ? 1 : 0;
  }

  @Override
  public void turnAway() {
    turnedAway++;
    backedUp += queue.isBackedUp() ? 1 : 0;
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable task) {
    pool.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    throw new UnsupportedOperationException();
  }
}
