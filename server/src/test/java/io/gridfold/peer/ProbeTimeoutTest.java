package io.gridfold.peer;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.NodeId;
import org.junit.jupiter.api.Test;

class ProbeTimeoutTest {
  private static final long LEAST = 16 * MILLIS;
  private static final NodeId SLOW = new NodeId("slow");

  private final ProbeTimeout timeout = new ProbeTimeout(LEAST);

  @Test
  void aPeerThatAlwaysAnswersLateIsSeldomTakenForSilentAndTheOthersAreNotAffected() {
    int mistakes = 0;
    for (long now = 0; now < 10 * SECONDS; now += 100 * MILLIS) {
      mistakes += timeout.nanos(SLOW, now) < 60 * MILLIS ? 1 : 0;
      timeout.onAnswer(SLOW, 60 * MILLIS, now);
      assertEquals(LEAST, timeout.nanos(new NodeId("quick"), now));
    }
    assertTrue(mistakes <= 10, mistakes + " of 100");
  }

  @Test
  void oneLongPauseCountsLittleAndIsSoonForgotten() {
    timeout.onAnswer(SLOW, 20 * SECONDS, 0);
    assertEquals(24 * MILLIS, timeout.nanos(SLOW, 0));
    assertEquals(LEAST, timeout.nanos(SLOW, 2 * SECONDS));
  }

  @Test
  void onlyASlowPeerGetsARestBetweenProbes() {
    timeout.onAnswer(SLOW, MILLIS, 0);
    assertFalse(timeout.isResting(SLOW, 0));
    timeout.onAnswer(SLOW, SECONDS, 0);
    assertTrue(timeout.isResting(SLOW, 15 * MILLIS));
    assertFalse(timeout.isResting(SLOW, 16 * MILLIS));
  }

  @Test
  void itHasALimit() {
    for (int i = 0; i < 100; i++) {
      timeout.onAnswer(SLOW, SECONDS, 0);
    }
    assertEquals(ProbeTimeout.MOST_NANOS, timeout.nanos(SLOW, 0));
  }
}
