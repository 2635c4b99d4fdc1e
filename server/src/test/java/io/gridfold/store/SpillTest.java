package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * A cut that is added in pieces leaves memory as it goes, and is in the files whole or not at all.
 */
class SpillTest {
  private Rig rig;
  private long cutBefore;
  private List<Reading> heldBefore;

  private void spill(long seed) {
    rig = new Rig(StoreSettings.tiny(), Feed.traffic(seed), seed);
    rig.add(1);
    rig.grow(12, 20);
    cutBefore = rig.checkpoint().cut();
    heldBefore = List.copyOf(rig.held);
    rig.cut++;
    for (int piece = 0; piece < 8; piece++) {
      var readings = new ArrayList<>(rig.feed.next(30));
      // A spill leaves the head alone, so it might else have nothing to write.
      readings.add(new Reading("late", piece, 0, 0, 1));
      rig.held.addAll(readings);
      rig.store.addSome(rig.cut, List.of(Reading.rows(readings)));
      if (piece == 4) {
        rig.disk.roomBytes = 0;
        var failed = rig.store.checkpoint();
        rig.settle();
        assertTrue(failed.isCompletedExceptionally());
        rig.disk.roomBytes = Long.MAX_VALUE;
      }
      assertEquals(cutBefore, rig.checkpoint().cut());
      assertEquals(0, rig.store.size().memoryBytes());
    }
  }

  private void restart() {
    rig.disk.powerUp(rig.random);
    rig.restart();
    rig.store = rig.stores.open("tile", rig.damage::add);
    assertEquals(rig.store.durable().files().size() + 1, rig.disk.list("tile").size());
  }

  @Property(tries = 20)
  void aRestartBeforeItsCheckpointLeavesNoneOfIt(@ForAll long seed, @ForAll boolean ended) {
    spill(seed);
    if (ended) {
      rig.add(5);
      rig.store.retain(Box.ALL.during(0, Box.FOREVER - 1));
      rig.settle();
    }
    restart();
    assertEquals(cutBefore, rig.store.durable().cut());
    BruteForce.verify(rig.store.current(), heldBefore, Box.ALL, rig.random);
  }

  @Property(tries = 20)
  void theCheckpointAfterItsEndHasAllOfIt(@ForAll long seed) {
    spill(seed);
    rig.add(5);
    rig.verify();
    assertTrue(rig.store.hasSpilled());
    assertEquals(rig.cut, rig.checkpoint().cut());
    assertFalse(rig.store.hasSpilled());
    restart();
    rig.verify();
  }

  /** A full disk may keep its checkpoint from ever coming, unless a retention makes room. */
  @Property(tries = 20)
  void expiredSegmentsGoMeanwhile(@ForAll long seed, @ForAll boolean finished) {
    rig = new Rig(StoreSettings.tiny(), Feed.Kind.TRAFFIC, seed);
    rig.add(List.of(new Reading("old", 0, 0, 0, 1)));
    cutBefore = rig.checkpoint().cut();
    var late = new Reading("new", 1_000, 0, 0, 1);
    rig.store.addSome(cutBefore + 1, List.of(Reading.rows(List.of(late))));
    rig.checkpoint();
    rig.store.retain(Box.ALL.during(500, Box.FOREVER));
    rig.settle();
    assertEquals(List.of("2.segment", "manifest"), rig.disk.list("tile"));
    if (finished) {
      rig.store.add(cutBefore + 1, List.of());
      rig.checkpoint();
    }
    restart();
    assertEquals(cutBefore + (finished ? 1 : 0), rig.store.durable().cut());
    assertEquals(finished ? 1 : 0, rig.store.size().rows());
  }
}
