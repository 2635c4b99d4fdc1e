package io.gridfold.hot;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Hold;
import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Totals;
import io.gridfold.walk.Walk;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An index lets its oldest rows go. Its slabs last 131 s, and its pool overwrites what is freed.
 */
class DroppingTest implements HeldRows {
  private record Row(int lon, int lat, long time, long value) {}

  private final AtomicLong poolBytes = new AtomicLong();
  private final HotMemory memory =
      new HotMemory(Runnable::run, () -> false, 32 << 20, 1 << 30, poolBytes::set, _ -> {});
  private HotIndex index;
  private final List<Row> held = new ArrayList<>();

  @AfterEach
  void stopPausing() {
    Turn.follow(() -> {});
  }

  @Test
  void mostOfASlabsMemoryGoesWithMostOfItsBins() {
    var random = new Random(1);
    start(262_144, 300_000, random);
    var sizes = new LongSummaryStatistics();
    while (held.size() < 600_000) {
      add(random);
      sizes.accept(poolBytes.get());
    }
    // The stripes of a whole slab are 1 MB.
    assertTrue(sizes.getMax() - sizes.getMin() < 600_000, sizes.toString());
    verify(index.version(), random);
  }

  @Test
  void aPausedSearchStillFindsTheStripesOfDroppedBins() {
    var random = new Random(1);
    start(200_000, 220_000, random);
    HotVersion version = index.version();
    Turn.follow(() -> {
      stopPausing();
      while (held.size() < 300_000) {
        add(random);
      }
    });
    verify(version, random);
    assertTrue(version.fromMillis() > 80_000);
  }

  /** The pool has no hole for the next bin, although the index takes little of it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theOldestBinsMakeRoomAndTheIndexGoesOn(int seed) {
    var random = new Random(seed);
    start(1L << 30, 800_000 + 17_000 * seed, random);
    takeTheRest();
    while (held.size() < 1_400_000) {
      add(random);
      HotVersion version = index.version();
      assertNotNull(version);
      assertTrue(held.size() - version.fromMillis() > 400_000);
      if (held.size() % 16_000 == 0) {
        verify(version, random);
      }
    }
    assertTrue(index.version().hasDropped(Box.ALL.during(300_000, Box.FOREVER)));
    assertTrue(index.version().headRows() < 8_000);
  }

  private void start(long spanMillis, int rows, Random random) {
    index = new HotIndex(HotShape.of(1_024, spanMillis), memory, () -> {});
    while (held.size() < rows) {
      add(random);
    }
  }

  /** A row comes each millisecond. */
  private void add(Random random) {
    var builder = new RowsBuilder(500);
    for (int i = 0; i < 500; i++) {
      var row =
          new Row(
              random.nextInt(100_000), random.nextInt(100_000), held.size(), random.nextInt(9_999));
      held.add(row);
      builder.add("car", row.time, row.lat, row.lon, row.value);
    }
    Rows rows = builder.build();
    index.add(rows, 0, rows.size());
    while (index.step(this, held.size())) {}
  }

  private void takeTheRest() {
    for (int bytes = 1 << 20; bytes > 0; ) {
      try {
        memory.pool.allocate(bytes);
      } catch (BlockPool.FullException _) {
        bytes /= 2;
      }
    }
  }

  private void verify(HotVersion version, Random random) {
    long fromMillis = version.fromMillis() + random.nextLong(2);
    var box = new Box(random.nextInt(50_000), 70_000, 0, 60_000, fromMillis, held.size());
    var totals = new Totals(1);
    assertEquals(box, version.offer(Walk.of(box, Buckets.of(box), totals)));
    LongSummaryStatistics scan =
        held.stream()
            .filter(row -> box.contains(row.lon, row.lat, row.time))
            .mapToLong(Row::value)
            .summaryStatistics();
    assertEquals(
        List.of(scan.getCount(), scan.getSum(), scan.getMin(), scan.getMax()),
        List.of(totals.count(0), totals.sumE6(0).longValue(), totals.minE6(0), totals.maxE6(0)));
  }

  @Override
  public long count(long fromMillis, long untilMillis) {
    return (long) Math.clamp(untilMillis, 0, held.size()) - Math.clamp(fromMillis, 0, held.size());
  }

  @Override
  public void read(long fromMillis, long untilMillis, Columns out) {
    held.stream()
        .filter(row -> row.time >= fromMillis && row.time < untilMillis)
        .forEach(row -> out.add(row.lon, row.lat, row.time, row.value));
  }

  @Override
  public Hold hold() {
    return Hold.NONE;
  }
}
