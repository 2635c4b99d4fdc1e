package io.gridfold.bench.run;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.bench.load.Tally;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Ten seconds of 1,000 queries and 5,000 readings a second, in requests of 1,000. */
class AttemptTest {
  private static boolean lost(Goal goal, int queries, long millis, long rows, double seconds) {
    var tally = new Tally();
    tally.add(Tally.ROWS, rows);
    for (int i = 0; i < queries; i++) {
      tally.time(millis * 1_000_000, Tally.QUERIES);
    }
    return new Attempt(null, goal, Duration.ofSeconds(10), 1_000, 5_000, 1_000)
        .lost(tally, seconds);
  }

  @Test
  void aBadStartThatTheRestCouldOutweighLosesNothing() {
    assertFalse(lost(Goal.KESTREL, 100, 150, 5_000, 1));
    assertFalse(lost(Goal.KESTREL, 10, 6_000, 5_000, 1));
    assertFalse(lost(Goal.KESTREL, 5_000, 49, 10_000, 5));
    assertFalse(lost(Goal.FEED, 100, 6_000, 5_000, 1));
  }

  @Test
  void tooManySlowQueriesOrAFeedFarBehindLoseTheStep() {
    assertTrue(lost(Goal.KESTREL, 201, 51, 5_000, 1));
    assertTrue(lost(Goal.KESTREL, 21, 6_000, 5_000, 1));
    assertTrue(lost(Goal.FEED, 0, 0, 5_000, 5));
    assertFalse(lost(Goal.NONE, 5_000, 6_000, 0, 5));
  }
}
