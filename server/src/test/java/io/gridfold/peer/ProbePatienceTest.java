package io.gridfold.peer;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.NodeId;
import org.junit.jupiter.api.Test;

class ProbePatienceTest {
  private static final long LEAST = 16 * MILLIS;
  private static final NodeId SLOW = new NodeId("slow");

  private final ProbePatience patience = new ProbePatience(LEAST);

  @Test
  void aPeerThatAlwaysAnswersLateIsSeldomTakenForSilentAndTheOthersAreNotAffected() {
    int mistakes = 0;
    for (long now = 0; now < 10 * SECONDS; now += 100 * MILLIS) {
      mistakes += patience.nanos(SLOW, now) < 60 * MILLIS ? 1 : 0;
      patience.onAnswer(SLOW, 60 * MILLIS, now);
      assertEquals(LEAST, patience.nanos(new NodeId("quick"), now));
    }
    assertTrue(mistakes <= 10, mistakes + " of 100");
  }

  @Test
  void oneLongPauseCountsLittleAndIsSoonForgotten() {
    patience.onAnswer(SLOW, 20 * SECONDS, 0);
    assertEquals(24 * MILLIS, patience.nanos(SLOW, 0));
    assertEquals(LEAST, patience.nanos(SLOW, 2 * SECONDS));
  }

  @Test
  void onlyASlowPeerGetsARestBetweenProbes() {
    patience.onAnswer(SLOW, MILLIS, 0);
    assertFalse(patience.isResting(SLOW, 0));
    patience.onAnswer(SLOW, SECONDS, 0);
    assertTrue(patience.isResting(SLOW, 15 * MILLIS));
    assertFalse(patience.isResting(SLOW, 16 * MILLIS));
  }

  @Test
  void itHasALimit() {
    for (int i = 0; i < 100; i++) {
      patience.onAnswer(SLOW, SECONDS, 0);
    }
    assertEquals(ProbePatience.MOST_NANOS, patience.nanos(SLOW, 0));
  }
}
