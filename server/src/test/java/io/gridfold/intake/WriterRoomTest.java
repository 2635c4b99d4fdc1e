package io.gridfold.intake;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class WriterRoomTest {
  private final WriterRoom<Integer> room = new WriterRoom<>(1_000, 50_000, 0);
  private int batches;

  @Test
  void itPromisesAboutWhatWasCommittedInTheLastHalfSecond() {
    for (long now = 0; now < 10 * SECONDS; now += 10 * MILLIS) {
      room.onCommitted(200, now);
    }
    assertEquals(11_000, fill(10 * SECONDS), 500);
    assertEquals(1_000, fill(30 * SECONDS), 100);
    room.onCommitted(1_000_000, 40 * SECONDS);
    assertEquals(50_000, fill(40 * SECONDS), 100);
  }

  @Test
  void aBatchOfAnySizeFitsAloneAndItsPromiseLapses() {
    assertTrue(room.promise(1, 1_000_000, false, 0, 0));
    assertTrue(room.promise(1, 1_000_000, false, 0, 0), "asking twice counts once");
    assertFalse(room.promise(2, 1, false, 0, WriterRoom.PROMISE_NANOS));
    assertTrue(room.promise(2, 1, false, 0, WriterRoom.PROMISE_NANOS + 1));
    assertFalse(room.promise(3, 1, false, 1_000, WriterRoom.PROMISE_NANOS + 1));
  }

  @Test
  void aLateBatchYieldsToFreshOnes() {
    assertFalse(room.promise(1, 100, true, 600, 0));
    assertTrue(room.promise(2, 100, false, 600, 0));
    assertTrue(room.promise(1, 100, true, 300, 0));
  }

  private int fill(long nowNanos) {
    int bytes = 0;
    while (room.promise(batches++, 100, false, 0, nowNanos)) {
      bytes += 100;
    }
    return bytes;
  }
}
