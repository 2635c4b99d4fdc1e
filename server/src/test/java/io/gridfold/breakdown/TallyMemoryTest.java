package io.gridfold.breakdown;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.MemoryQueue;
import org.junit.jupiter.api.Test;

/** One read's searches may have 1,000 words, and all claims together half as much again. */
class TallyMemoryTest {
  private final TallyMemory memory =
      new TallyMemory(4_000 * BreakdownVisitor.HEAP_BYTES_A_WORD, 10);

  @Test
  void aLargeSearchGivesWayToAnAssuredOneAndFitsAfterIt() {
    assertTrue(memory.claim().trySet(memory.mostWaitingBytes()));
    try (var large = memory.new Loan(memory.claim());
        var small = memory.new Loan(memory.claim())) {
      assertTrue(large.growTo(980));
      assertTrue(small.growTo(100));
      assertThrows(TallyMemory.Crowded.class, () -> large.growTo(980));
    }
    assertTrue(memory.new Loan(memory.claim()).growTo(980));
  }

  @Test
  void aReadWhoseOwnSearchesFillThePoolIsTooLargeForGood() {
    MemoryQueue.Claim read = memory.claim();
    assertTrue(memory.new Loan(read).growTo(600));
    assertFalse(memory.new Loan(read).growTo(600));
  }

  @Test
  void searchesAndWaitingTalliesTakeEachOthersRoom() {
    try (var search = memory.new Loan(memory.claim())) {
      assertTrue(search.growTo(980));
      assertTrue(memory.claim().trySet(memory.mostWaitingBytes()));
      assertFalse(memory.claim().trySet(memory.mostWaitingBytes()));
    }
    assertTrue(memory.claim().trySet(memory.mostWaitingBytes()));
  }
}
