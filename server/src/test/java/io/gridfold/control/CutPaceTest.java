package io.gridfold.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.ChunkKey;
import io.gridfold.ledger.ChunkRef;
import io.gridfold.ledger.TileSet;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class CutPaceTest {
  private static final int PAGE_BYTES = 10_000;
  private static final List<ChunkRef> WAITING =
      Collections.nCopies(
          10, new ChunkRef(new ChunkKey(1, 0), PAGE_BYTES / 10, TileSet.of(new BitSet()), 0));

  private final CutPace pace = new CutPace(PAGE_BYTES, 0);
  private long nanos;

  /** Offers a page twenty times a tick, and gives the pages that the last tick took. */
  private double run(int ticks, boolean pressed) {
    int chunks = 0;
    for (int tick = 0; tick < ticks; tick++) {
      pace.tick(pressed, false);
      chunks = 0;
      for (int cut = 0; cut < 20; cut++) {
        nanos += 5 * Tuning.MILLIS;
        chunks += pace.take(WAITING, nanos).size();
      }
    }
    return chunks / 10.0;
  }

  @Test
  void itFallsGraduallyToItsFloorAndRisesAgain() {
    assertEquals(20, run(50, false));
    double slowed = run(10, true);
    assertTrue(slowed > 10 && slowed < 16, slowed + " pages");
    assertEquals(2, run(200, true), 0.11);
    assertEquals(20, run(150, false));
  }

  private void hold(int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      pace.tick(false, true);
      nanos += Controller.TICK_NANOS;
    }
  }

  @Test
  void onlyALongHoldMakesItStartAgainFromThePaceThatWasKept() {
    run(50, false);
    hold(3);
    assertEquals(20, run(1, false));
    run(50, false);
    hold(32);
    assertEquals(4.5, run(2, false), 0.5);
    assertEquals(20, run(30, false));
  }
}
