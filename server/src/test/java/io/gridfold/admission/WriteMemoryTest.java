package io.gridfold.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.env.Tuning;
import org.junit.jupiter.api.Test;

class WriteMemoryTest {
  private final WriteMemory memory = new WriteMemory(Tuning.standard(8 * 1_024));

  @Test
  void eachQueueThatIsStuckLeavesHalfOfWhatItFound() {
    WriteMemory.Share first = memory.newShare();
    assertEquals(512, fill(first));
    assertEquals(256, fill(memory.newShare()));
    assertEquals(128, fill(memory.newShare()));
    first.set(0);
    assertEquals(320, fill(first));
  }

  @Test
  void anOutsizeRequestLeavesRoomForItsLaterStages() {
    memory.newShare().add(100_000);
    assertEquals(256, fill(memory.newShare()));
  }

  private static int fill(WriteMemory.Share share) {
    int bytes = 0;
    for (; share.hasRoom(); bytes++) {
      share.add(1);
    }
    return bytes;
  }
}
