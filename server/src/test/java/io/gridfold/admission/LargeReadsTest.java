package io.gridfold.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Tuning;
import org.junit.jupiter.api.Test;

class LargeReadsTest {
  private final LargeReads reads = new LargeReads(() -> 0, 4);
  private final LargeReads.Line berlin = reads.of(Asker.of("berlin", "speed"));
  private final LargeReads.Line paris = reads.of(Asker.of("paris", "speed"));

  @Test
  void oneTokensFloodGetsNoReadOfAnotherRefused() {
    fill(berlin);
    berlin.onReplicaFull();
    assertTrue(berlin.refusesUnasked());
    assertFalse(paris.refusesUnasked());
    assertTrue(paris.admit());
  }

  @Test
  void aTokensDatasetsShareItsLine() {
    fill(berlin);
    assertFalse(reads.of(Asker.of("berlin", "jams")).admit());
  }

  @Test
  void aSecondFloodGetsHalfOfTheCores() {
    int alone = fill(berlin);
    assertEquals(Math.ceilDiv(alone, 2), fill(paris));
  }

  private static int fill(LargeReads.Line line) {
    line.charge(Tuning.SECONDS);
    int taken = 0;
    while (line.admit()) {
      taken++;
    }
    return taken;
  }
}
