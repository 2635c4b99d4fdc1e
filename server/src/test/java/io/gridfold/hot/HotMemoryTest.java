package io.gridfold.hot;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class HotMemoryTest {
  private static final long HEAP_BYTES = 1_000;

  private final HotMemory memory =
      new HotMemory(Runnable::run, () -> false, 1 << 20, HEAP_BYTES, _ -> {}, _ -> {});

  @Test
  void aNewTileBeginsItsIndexAtTheCostOfTheOldestSlabs() {
    HotIndex closed = index();
    memory.report(closed, new HotMemory.Use(1, HEAP_BYTES - 1, 0, 1));
    assertFalse(memory.mayRebuild());
    assertTrue(memory.mayBegin());

    HotIndex live = index();
    memory.report(live, new HotMemory.Use(1, 100, 100, 2));
    assertTrue(memory.mustShrink(closed));
    assertFalse(memory.mustShrink(live));
  }

  @Test
  void noneBeginsWhileTheHeadsHaveNoRoom() {
    memory.report(index(), new HotMemory.Use(1, 700, 700, 1));
    assertFalse(memory.mayBegin());
  }

  private HotIndex index() {
    return new HotIndex(HotShape.of(4, 1_000), memory, () -> {});
  }
}
