package io.gridfold.hot;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Turn;
import io.gridfold.hot.memory.BlockPool;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import io.gridfold.walk.Walk;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An index lets its oldest rows go. Its slabs last 131 s, and its pool overwrites what is freed.
 */
class DroppingTest {
  private IndexRig rig;

  @AfterEach
  void stopPausing() {
    Turn.follow(() -> {});
  }

  @Test
  void mostOfASlabsMemoryGoesWithMostOfItsBins() {
    var random = new Random(1);
    rig = new IndexRig(262_144, 300_000, random);
    var sizes = new LongSummaryStatistics();
    while (rig.held.size() < 600_000) {
      rig.add(random);
      sizes.accept(rig.counters.get("gridfold_hot_bytes"));
    }
    // The stripes of a whole slab are 1 MB.
    assertTrue(sizes.getMax() - sizes.getMin() < 600_000, sizes.toString());
    verify(rig.index.version(), random);
  }

  @Test
  void aPausedSearchStillFindsTheStripesOfDroppedBins() {
    var random = new Random(1);
    rig = new IndexRig(200_000, 220_000, random);
    HotVersion version = rig.index.version();
    Turn.follow(() -> {
      stopPausing();
      while (rig.held.size() < 300_000) {
        rig.add(random);
      }
    });
    verify(version, random);
    assertTrue(rig.index.version().memoryFromMillis() > 80_000);
  }

  /** The pool has no hole for the next bin, although the index takes little of it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theOldestBinsMakeRoomAndTheIndexGoesOn(int seed) {
    var random = new Random(seed);
    rig = new IndexRig(1L << 30, 800_000 + 17_000 * seed, random);
    takeTheRest();
    while (rig.held.size() < 1_400_000) {
      rig.add(random);
      HotVersion version = rig.index.version();
      assertTrue(version.hasFront());
      assertTrue(rig.held.size() - version.memoryFromMillis() > 400_000);
      if (rig.held.size() % 16_000 == 0) {
        verify(version, random);
      }
    }
    assertTrue(rig.index.version().hasDropped(Box.ALL.during(300_000, Box.FOREVER)));
    assertTrue(rig.index.version().headRows() < 8_000);
  }

  private void takeTheRest() {
    for (int bytes = 1 << 20; bytes > 0; ) {
      try {
        rig.memory.pool.allocate(bytes);
      } catch (BlockPool.FullException _) {
        bytes /= 2;
      }
    }
  }

  private void verify(HotVersion version, Random random) {
    long fromMillis = version.memoryFromMillis() + random.nextLong(2);
    var box = new Box(random.nextInt(50_000), 70_000, 0, 60_000, fromMillis, rig.held.size());
    var totals = new Totals(1);
    version.offer(Walk.of(box, Buckets.of(box), totals));
    LongSummaryStatistics scan =
        rig.held.stream()
            .filter(row -> box.contains(row.lon(), row.lat(), row.time()))
            .mapToLong(IndexRig.Row::value)
            .summaryStatistics();
    assertEquals(
        List.of(scan.getCount(), scan.getSum(), scan.getMin(), scan.getMax()),
        List.of(totals.count(0), totals.sumE6(0).longValue(), totals.minE6(0), totals.maxE6(0)));
  }
}
