package io.gridfold.http;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class RefusalPaceTest {
  @Test
  void refusalsSlowDownOnlyWhileTheyGoOn() {
    var pace = new RefusalPace(0);
    assertEquals(0, pace.delayNanos(0));
    assertEquals(100 * MILLIS, pace.delayNanos(300 * MILLIS));
    pace.delayNanos(2 * SECONDS);
    assertEquals(SECONDS, pace.delayNanos(4 * SECONDS));
    assertEquals(SECONDS, pace.delayNanos(6 * SECONDS));
    assertEquals(0, pace.delayNanos(10 * SECONDS));
  }
}
