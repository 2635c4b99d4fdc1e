package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.MemoryAccount;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Totals;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy tile with a real node's settings, whose pool holds only seconds of it. */
class SmallNodeSlabsTest {
  private static final int ROWS_A_MILLI = 33;
  private static final int MILLIS = 100_000;
  private static final int ROWS = ROWS_A_MILLI * MILLIS;
  private static final int CARS = 165_000;
  private static final int SIDE_E7 = 3_000_000;

  private final int[] lons = new int[ROWS];
  private final int[] lats = new int[ROWS];

  @ParameterizedTest
  @ValueSource(ints = {384, 512, 1_024})
  void aSlabOutlastsThePoolAndIsSearchedInItsFiles(int memoryMib) {
    StoreSettings settings = settings(memoryMib);
    var rig = new Rig(settings, Feed.Kind.TRAFFIC, 1);
    feed(rig);

    var version = (Version) rig.store.current();
    assertEquals(1, version.hot().slabs().size());
    assertEquals(ROWS, version.hot().rows());
    assertTrue(rig.store.size().sealedBytes() < 14L * ROWS, rig.store.size().toString());
    assertTrue(((NodeStores) rig.stores).hotMemory.heapBytes() <= settings.hotHeapBytes());
    for (int i = 0; i < 20; i++) {
      int west = rig.random.nextInt(SIDE_E7);
      int south = rig.random.nextInt(SIDE_E7);
      long from = LiveFeed.START_MILLIS + rig.random.nextInt(MILLIS);
      var box = new Box(west, west + SIDE_E7 / 10, south, south + SIDE_E7 / 10, from, Box.FOREVER);
      // The third search recalls what the second has saved.
      for (int again = 0; again < 3; again++) {
        verify(version, box);
      }
    }
  }

  @Test
  void filesAreItsUsualWaySoItIsNeverColdAndJoinsSlabsThatWillSoonExpire() {
    var rig = new Rig(settings(512), Feed.Kind.TRAFFIC, 1);
    rig.store.setRetention(21 * 60_000);
    feed(rig);
    // The second ends the slab, since no rows have come.
    rig.checkpoint();
    rig.checkpoint();
    var version = (Version) rig.store.current();
    assertTrue(version.hot().memoryFromMillis() > LiveFeed.START_MILLIS + MILLIS / 2);

    verify(version, new Box(0, SIDE_E7 / 10, 0, SIDE_E7 / 10, 0, Box.FOREVER));
    assertFalse(version.isPastItsIndex(Box.ALL));
    rig.settle();
    assertEquals(0, rig.stores.coldRanks());
    assertEquals(1, version.hot().slabs().getFirst().slab().stored.files().size());
  }

  private static StoreSettings settings(int memoryMib) {
    var memory = new MemoryAccount(memoryMib);
    return StoreSettings.standard(memory.memoryBytes() / 8, memory.hotBytes());
  }

  private void feed(Rig rig) {
    int batch = 200 * ROWS_A_MILLI;
    for (int first = 0; first < ROWS; first += batch) {
      var rows = new RowsBuilder(batch);
      for (int row = first; row < first + batch; row++) {
        lons[row] = rig.random.nextInt(SIDE_E7);
        lats[row] = rig.random.nextInt(SIDE_E7);
        rows.add(
            "WVWZZZ1JZ3W" + (100_000 + row % CARS), time(row), lats[row], lons[row], value(row));
      }
      rig.store.add(++rig.cut, List.of(rows.build()));
      rig.store.foldTail();
      rig.settle();
      if (rig.stores.needsCheckpoint() || rig.cut % 100 == 0) {
        rig.checkpoint();
      }
    }
  }

  private void verify(Version version, Box box) {
    var expected = new LongSummaryStatistics();
    for (int row = 0; row < ROWS; row++) {
      if (box.contains(lons[row], lats[row], time(row))) {
        expected.accept(value(row));
      }
    }
    var totals = new Totals(1);
    version.aggregate(Box.ALL, Buckets.of(box), totals);
    assertEquals(expected.getCount(), totals.count(0));
    assertEquals(expected.getSum(), totals.sumE6(0).longValue());
    assertEquals(expected.getMax(), totals.maxE6(0));
    assertTrue(totals.rowsScanned() < ROWS / 40, totals.rowsScanned() + " rows scanned");
  }

  private static long time(int row) {
    return LiveFeed.START_MILLIS + row / ROWS_A_MILLI;
  }

  private static long value(int row) {
    return 100_000L * (row % 1_009);
  }
}
