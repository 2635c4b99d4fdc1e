package io.gridfold.env;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class TokenBucketTest {
  private final TokenBucket bucket = new TokenBucket(10, 3, 0);

  @Test
  void savesNoMoreThanItsLimit() {
    assertEquals(3, drain(0));
    assertEquals(2, drain(250 * MILLIS));
    assertEquals(3, drain(60 * SECONDS));
    bucket.give(100, 60 * SECONDS);
    assertEquals(3, drain(60 * SECONDS));
  }

  @Test
  void aDebtLastsUntilItIsEarned() {
    assertEquals(0, bucket.borrow(23, 0));
    assertEquals(SECONDS, bucket.take(1, 0, SECONDS));
    assertEquals(SECONDS, bucket.borrow(1, SECONDS));
    assertEquals(0, drain(2_100 * MILLIS));
    assertEquals(1, drain(2_200 * MILLIS));
  }

  private int drain(long nowNanos) {
    int taken = 0;
    while (bucket.takeSaved(1, nowNanos)) {
      taken++;
    }
    return taken;
  }
}
