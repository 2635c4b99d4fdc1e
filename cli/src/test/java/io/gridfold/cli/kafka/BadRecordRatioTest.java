package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BadRecordRatioTest {
  private final BadRecordRatio ratio = new BadRecordRatio(false);

  @Test
  void aLongRunThatTurnsBadStops() {
    add(1_000_000, 100);
    assertTrue(ratio.isNearlyAll(true));
    for (int round = 0; round < 495; round++) {
      assertFalse(ratio.isSettled(true));
      add(1, 20);
    }
    assertTrue(ratio.isSettled(false));
    assertTrue(ratio.failure().getMessage().contains("10,000 bad records"));
  }

  @Test
  void aBurstOfBadRecordsHoldsItUpOnlyUntilGoodOnesFollow() {
    add(1_000_000, 900);
    add(101, 99);
    assertFalse(ratio.isNearlyAll(true));
  }

  @Test
  void soundRecordsWithoutARareValueOutweighSomeJunk() {
    for (int record = 1; record <= 40_000; record++) {
      if (record % 2000 == 0) {
        ratio.good();
      } else if (record % 100 == 99) {
        ratio.bad("junk");
      } else {
        ratio.valueless(true);
      }
      assertEquals(record > 100 && record < 2000, ratio.isNearlyAll(false), "at " + record);
    }
  }

  @Test
  void aLullAfterAValueHoldsNothingUp() {
    add(100, 0);
    IntStream.range(0, 100_000).forEach(_ -> ratio.valueless(true));
    assertFalse(ratio.isNearlyAll(true) || ratio.mayBeTurning());
  }

  @Test
  void aRunOfAbsentValuesAloneIsHeldUpUntilOneComes() {
    for (int round = 0; round < 200; round++) {
      IntStream.range(0, 100).forEach(_ -> ratio.valueless(true));
      add(0, 1);
    }
    assertTrue(ratio.isNearlyAll(true));
    assertFalse(ratio.isSettled(true));
    assertTrue(ratio.failure().getMessage().contains("none of 20,000 records had a value"));
    add(1, 0);
    assertFalse(ratio.isNearlyAll(true));
  }

  @Test
  void nullsOutweighSomeJunk() {
    for (int round = 0; round < 200; round++) {
      IntStream.range(0, 99).forEach(_ -> ratio.valueless(false));
      add(0, 1);
      assertFalse(ratio.isNearlyAll(false));
    }
  }

  private void add(int good, int bad) {
    IntStream.range(0, good).forEach(_ -> ratio.good());
    IntStream.range(0, bad).forEach(_ -> ratio.bad("junk"));
  }
}
