package io.gridfold.http.query;

import static io.gridfold.env.Tuning.MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** One loop, on a fake clock. It takes 25 µs for a query. */
class LoopBacklogTest {
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final LoopBacklog backlog = new LoopBacklog(tasks::add);
  private long nowNanos;

  /** Gives how many of their queries were let in. */
  private int rounds(int count, int queries) {
    int kept = 0;
    for (int round = 0; round < count; round++) {
      for (int query = 0; query < queries; query++) {
        kept += backlog.isExcess(nowNanos) ? 0 : 1;
        nowNanos += 25_000;
      }
      tasks.remove().run();
    }
    return kept;
  }

  @Test
  void aLoopThatKeepsUpRefusesNothingHoweverBusyItIs() {
    assertEquals(64_000, rounds(1_000, 64));
  }

  @Test
  void aLoopThatWasHeldUpForAMomentRefusesNothing() {
    for (int i = 0; i < 10; i++) {
      nowNanos += 100 * MILLIS;
      assertEquals(1_290, rounds(1, 900) + rounds(1, 300) + rounds(1, 90));
      assertEquals(30, rounds(1, 30));
    }
  }

  @Test
  void aLoopThatStaysBehindLetsOneInSixteenInUntilItHasCaughtUp() {
    rounds(3, 800);
    assertEquals(500, rounds(10, 800));
    rounds(1, 10);
    assertEquals(800, rounds(1, 800));
  }
}
