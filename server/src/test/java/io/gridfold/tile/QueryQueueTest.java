package io.gridfold.tile;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Env;
import io.gridfold.env.Loop;
import io.gridfold.env.Tuning;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryQueueTest implements Loop {
  private final ArrayDeque<Runnable> pool = new ArrayDeque<>();
  private long nowNanos;
  private final QueryQueue queue =
      new QueryQueue(new Env(this, null, this, null, null, null, null, null, null, null, null));
  private int served;
  private int turnedAway;
  private int servedPromptly;

  @ParameterizedTest
  @CsvSource({
    "1000, 500, 1000",
    "1000, 2000, 1000",
    "3000, 500, 3000",
    "3000, 700, 64",
    "20, 2000, 20",
    "20, 3000, 0"
  })
  void aStallTurnsAwayOnlyAHugeOrHopelessQueue(int queries, long stallMillis, int expected) {
    for (int i = 0; i < queries; i++) {
      queue.add(query(() -> served++));
    }
    nowNanos += stallMillis * Tuning.MILLIS;
    drain();
    assertEquals(stallMillis * Tuning.MILLIS, queue.longestWaitNanos());
    assertEquals(expected, served);
    assertEquals(queries - expected, turnedAway);
  }

  @Test
  void aBurstOfSecondsCostsOnlyTime() {
    offer(1_200, 8);
    offer(500, 5);
    assertEquals(0, turnedAway);
    assertEquals(12_100, served);
  }

  @Test
  void lastingOverloadIsShedSoThatTheRestIsPromptAndLaterBurstsAreServedAgain() {
    offer(1_500, 10);
    servedPromptly = 0;
    offer(1_500, 10);
    assertTrue(servedPromptly > 9_900, servedPromptly + " of the 10,000 that it can serve");
    offer(500, 5);
    turnedAway = 0;
    offer(1_200, 8);
    assertEquals(0, turnedAway);
  }

  @Test
  void aLateQueryTakesItsNextTurnAtOnce() {
    var order = new ArrayList<String>();
    queue.add(query(() -> queue.resume(query(() -> order.add("resumed")))));
    queue.add(query(() -> order.add("other")));
    nowNanos += 2 * Tuning.SECONDS;
    drain();
    assertEquals(List.of("resumed", "other"), order);
  }

  /** Offers queries at this rate to a core that serves 1,000 a second. */
  private void offer(int perSecond, int seconds) {
    long startNanos = nowNanos;
    for (long i = 0; i < (long) perSecond * seconds; i++) {
      long dueNanos = startNanos + i * Tuning.SECONDS / perSecond;
      while (nowNanos < dueNanos && !pool.isEmpty()) {
        pool.remove().run();
      }
      nowNanos = Math.max(nowNanos, dueNanos);
      queue.add(
          query(() -> {
            served++;
            nowNanos += Tuning.MILLIS;
            servedPromptly += nowNanos - dueNanos < 200 * Tuning.MILLIS ? 1 : 0;
          }));
    }
    if (perSecond < 1_000) {
      drain();
    }
  }

  private void drain() {
    while (!pool.isEmpty()) {
      pool.remove().run();
    }
  }

  private QueryQueue.Query query(Runnable work) {
    return new QueryQueue.Query() {
      @Override
      public void run() {
        work.run();
      }

      @Override
      public void turnAway() {
        turnedAway++;
      }
    };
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
