package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.hot.TileSlab;
import io.gridfold.hot.stored.SlabFile;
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

  @Test
  void aSlabThatWillSoonExpireStaysInPartsAndLosesThoseThatHave() {
    rig.store.setRetention(60_000);
    var feed = new LiveFeed(Habit.NONE, 800, rig.random);
    for (int i = 0; i < 400; i++) {
      rig.add(feed.next(50));
      rig.store.foldTail();
      rig.settle();
      if (i % 2 == 0) {
        rig.checkpoint();
      }
    }
    rig.checkpoint();
    TileSlab.At first = slabs().getFirst();
    List<SlabFile> parts = first.slab().stored.files();
    assertTrue(first.finished() && parts.size() > 8, parts.size() + " parts");
    long span = first.rows().untilMillis() - first.rows().fromMillis();

    for (int expired = 1; expired < parts.size(); expired++) {
      Box kept = Box.ALL.during(parts.get(expired).bounds().fromMillis(), Box.FOREVER);
      rig.store.retain(kept);
      rig.settle();
      List<SlabFile> left = first.slab().stored.files();
      List<SlabFile> needed = parts.subList(expired, parts.size());
      assertEquals(needed, left.subList(left.size() - needed.size(), left.size()));
      long pastMillis = kept.fromMillis() - left.getFirst().bounds().fromMillis();
      assertTrue(
          pastMillis < span / 4 + span / 100, pastMillis + " ms of " + span + " have expired");
      BruteForce.verify(rig.store.current(), rig.held, kept, rig.random);
    }
    rig.restart();
    Box last = Box.ALL.during(parts.getLast().bounds().fromMillis(), Box.FOREVER);
    BruteForce.verify(rig.store.current(), rig.held, last, rig.random);
  }
}
