package io.gridfold.control.health;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.gridfold.env.Tuning;
import org.junit.jupiter.api.Test;

class SlowLeaderTest {
  private final SlowLeader leader = new SlowLeader(Tuning.standard(1L << 30));

  @Test
  void theLeadMovesEverMoreRarely() {
    assertEquals(10, cutsUntilHandOver());
    assertEquals(80, cutsUntilHandOver());
    assertEquals(640, cutsUntilHandOver());
  }

  @Test
  void longStallsBetweenQuickCutsMoveNothing() {
    for (int cut = 0; cut < 30; cut++) {
      leader.onChunkSynced(Tuning.MILLIS);
      assertFalse(leader.shouldHandOver(cut % 3 == 0 ? Tuning.MILLIS : 2 * Tuning.SECONDS));
    }
  }

  @Test
  void itStaysWhereChunksAreSlowToo() {
    for (int cut = 0; cut < 100; cut++) {
      leader.onChunkSynced(100 * Tuning.MILLIS);
      assertFalse(leader.shouldHandOver(100 * Tuning.MILLIS));
    }
  }

  @Test
  void itStaysWhereOnlySomeChunksAreQuick() {
    for (int cut = 0; cut < 100; cut++) {
      leader.onChunkSynced(cut % 4 == 0 ? 30 * Tuning.MILLIS : Tuning.MILLIS);
      assertFalse(leader.shouldHandOver(100 * Tuning.MILLIS));
    }
  }

  @Test
  void aCutFromBeforeItWasFarSlowerDoesNotDelayTheHandOver() {
    for (int millis : new int[] {300, 500, 600, 700}) {
      for (int chunk = 0; chunk < 10; chunk++) {
        leader.onChunkSynced(100 * Tuning.MILLIS);
      }
      assertEquals(millis == 700, leader.shouldHandOver(millis * Tuning.MILLIS));
    }
  }

  @Test
  void norDoesItTakeTheSlowOnesWithItThatCameBeforeEnoughChunks() {
    for (int millis : new int[] {300, 500, 600, 700}) {
      for (int chunk = 0; chunk < 4; chunk++) {
        leader.onChunkSynced(100 * Tuning.MILLIS);
      }
      assertEquals(millis == 700, leader.shouldHandOver(millis * Tuning.MILLIS));
    }
  }

  private int cutsUntilHandOver() {
    leader.onChunkSynced(Tuning.MILLIS);
    int cuts = 1;
    while (!leader.shouldHandOver(100 * Tuning.MILLIS)) {
      leader.onChunkSynced(Tuning.MILLIS);
      cuts++;
    }
    return cuts;
  }
}
