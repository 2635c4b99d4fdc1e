package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.gridfold.hot.TileSlab;
import io.gridfold.reading.Box;
import io.gridfold.store.LiveFeed.Habit;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlabUpkeepTest {
  private final Rig rig =
      new Rig(
          new StoreSettings(24, 128, 64, 4_096, 4_096, 1L << 40, 1 << 26, 1 << 26),
          Feed.Kind.TRAFFIC,
          1);

  private List<TileSlab.At> slabs() {
    return ((Version) rig.store.current()).hot().slabs();
  }

  @Test
  void aHorizonThatCreepsTrimsASlabOnceForEachQuarterAndNeverDissolvesIt() {
    var feed = new LiveFeed(Habit.NONE, 800, rig.random);
    for (int i = 0; i < 400; i++) {
      rig.add(feed.next(50));
      rig.store.foldTail();
      rig.settle();
    }
    rig.checkpoint();
    TileSlab.At first = slabs().getFirst();
    long joins = rig.counters.get("gridfold_slab_joins_total");
    long span = first.rows().untilMillis() - first.rows().fromMillis();
    Box kept = Box.ALL;
    for (long expired = 0; expired < span * 9 / 10; expired += 7) {
      kept = Box.ALL.during(first.rows().fromMillis() + expired, Box.FOREVER);
      rig.store.retain(kept);
      rig.settle();
      assertSame(first.slab(), slabs().getFirst().slab(), "after " + expired + " ms");
    }
    assertEquals(3, rig.counters.get("gridfold_slab_joins_total") - joins);
    BruteForce.verify(rig.store.current(), rig.held, kept, rig.random);
  }
}
