package io.gridfold.tile.follow;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.tile.follow.FoldTurns.ROUND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FoldTurnsTest {
  private static final long CUT_NANOS = 20 * MILLIS;
  private static final long LONG_AGO_NANOS = 100 * ROUND_NANOS;

  @Test
  void twelveTilesFoldOnceARoundAndTwoAtMostAfterOneCut() {
    List<FoldTurns> tiles = IntStream.range(2, 14).mapToObj(id -> new FoldTurns(id, 0)).toList();
    long folds = 0;
    for (long now = CUT_NANOS; now <= 10 * ROUND_NANOS; now += CUT_NANOS) {
      long at = now;
      long together = tiles.stream().filter(tile -> tile.take(LONG_AGO_NANOS, at)).count();
      assertTrue(together <= 2, together + " tiles fold at " + now);
      folds += together;
    }
    assertEquals(10 * 12, folds);
  }

  @Test
  void aRowThatComesAfterAPauseWaitsForTheNextTurn() {
    var turns = new FoldTurns(0, 0);
    long cameAt = LONG_AGO_NANOS + CUT_NANOS;
    assertFalse(turns.take(0, cameAt));
    assertFalse(turns.take(CUT_NANOS, cameAt + CUT_NANOS));
    assertTrue(turns.take(ROUND_NANOS, cameAt + ROUND_NANOS));
  }
}
