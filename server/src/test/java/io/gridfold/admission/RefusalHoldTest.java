package io.gridfold.admission;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class RefusalHoldTest {
  private final RefusalHold hold = new RefusalHold(0);
  private long nowNanos;

  @Test
  void aFloodIsHeldForLongerButOnlyWhileItLasts() {
    assertEquals(500 * MILLIS, lastHold(100, 10));
    assertEquals(1_500.0 * MILLIS, (double) lastHold(2_000, 60), 5.0 * MILLIS);
    assertEquals(500 * MILLIS, lastHold(100, 2));
  }

  private long lastHold(int perSecond, int seconds) {
    long nanos = 0;
    for (int i = 0; i < perSecond * seconds; i++) {
      nowNanos += SECONDS / perSecond;
      nanos = hold.nextNanos(nowNanos);
    }
    return nanos;
  }
}
