package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

/** What a tile's rows take until they are in files, on a node of the default size. */
class TailMemoryTest {
  private static final Reading LATE = new Reading("late", 1, 2, 3, 4);

  private final Rig rig = new Rig(StoreSettings.standard(256 << 20, 0), Feed.Kind.TRAFFIC, 1);

  @Test
  void rowsThatAreSentAgainLeaveNothingBehind() {
    List<Reading> readings = rig.feed.next(30_000);
    rig.add(readings);
    rig.checkpoint();
    rig.add(readings);
    rig.add(List.of(LATE));
    assertTrue(rig.store.size().memoryBytes() < 1_000, rig.store.size()::toString);
  }

  @Test
  void aLateRowTakesLittleHoweverBusyItsTileOnceWas() {
    rig.add(30_000);
    rig.checkpoint();
    rig.add(List.of(LATE));
    assertTrue(rig.store.size().memoryBytes() < 1_000, rig.store.size()::toString);
  }

  @Test
  void whatAnAddSetsAsideIsKnownBeforehand() {
    for (int add = 0; add < 60; add++) {
      int rows = add % 10 == 0 ? 5_000 : 1 + rig.random.nextInt(100);
      if (add % 25 == 1) {
        var _ = rig.store.checkpoint();
      }
      long mostBytes = rig.store.size().memoryBytes() + rig.store.spareBytes(rows) + 100L * rows;
      rig.add(rows);
      assertTrue(rig.store.size().memoryBytes() <= mostBytes * 5 / 4, "add " + add);
      rig.work(add % 25 == 5 ? 1_000 : 0);
    }
  }
}
