package io.gridfold.hot;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Hold;
import io.gridfold.hot.slab.HotShape;
import io.gridfold.store.Counters;
import org.junit.jupiter.api.Test;

class HotMemoryTest {
  private static final long HEAP_BYTES = 1_000;

  private final HotMemory memory =
      new HotMemory(Runnable::run, 1 << 20, HEAP_BYTES, new Counters());

  @Test
  void aNewTileBeginsItsIndexAtTheCostOfTheOldestSlabs() {
    HotIndex closed = index();
    memory.report(
        closed,
        new HotMemory.Use(
            1, HEAP_BYTES - 1, 0, 0, binsUntil(1), new HotMemory.Missing(ReplicaRank.KEEPER, 1)));
    assertEquals(0, memory.beginLoad(closed));
    assertTrue(memory.mayBegin());

    HotIndex live = index();
    memory.report(live, new HotMemory.Use(1, 100, 100, 0, binsUntil(2), null));
    assertTrue(memory.mustShrink(closed));
    assertFalse(memory.mustShrink(live));
  }

  @Test
  void noneBeginsWhileTheHeadsHaveNoRoom() {
    memory.report(index(), new HotMemory.Use(1, 800, 800, 0, binsUntil(1), null));
    assertFalse(memory.mayBegin());
  }

  @Test
  void binsThatAreInNoFileAskForACheckpointAndAreNotDropped() {
    HotIndex index = index();
    memory.report(index, new HotMemory.Use(1 << 20, 1, 1, 100, null, null));
    assertFalse(memory.mustShrink(index));
    assertTrue(memory.needsCheckpoint());
  }

  @Test
  void loadsOverlapOnlyWhileHalfOfThePoolIsFree() {
    var bins = new HotMemory.Missing(ReplicaRank.KEEPER, 1);
    HotIndex first = index();
    HotIndex second = index();
    memory.report(first, new HotMemory.Use(0, 0, 0, 0, null, bins));
    memory.report(second, new HotMemory.Use(0, 0, 0, 0, null, bins));
    assertTrue(memory.beginLoad(first) > 0);
    assertTrue(memory.beginLoad(second) > 0);

    memory.report(first, new HotMemory.Use(1 << 19, 0, 0, 0, null, bins));
    memory.endLoad();
    assertEquals(0, memory.beginLoad(first));
    memory.endLoad();
    assertTrue(memory.beginLoad(first) > 0);
  }

  private static HotMemory.Droppable binsUntil(long millis) {
    return new HotMemory.Droppable(new Worth(true, ReplicaRank.KEEPER), millis);
  }

  private HotIndex index() {
    return new HotIndex(HotShape.of(4, 0, 1_000), memory, () -> {}, Hold::close);
  }
}
