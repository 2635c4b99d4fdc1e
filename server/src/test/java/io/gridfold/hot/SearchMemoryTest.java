package io.gridfold.hot;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.hot.search.SearchScratch;
import io.gridfold.hot.slab.FilterCache;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.region.Region;
import io.gridfold.region.Stroke;
import io.gridfold.walk.Walk;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a search leaves behind is counted, or is small. */
class SearchMemoryTest {
  private static final int ROWS = 100_000;
  private static final Box BOX = new Box(0, 65_536, 0, 65_536, 0, ROWS);

  private final IndexRig rig = new IndexRig(1L << 30, ROWS, new Random(1));
  private final HotIndex index = rig.index;

  private int boxes;

  private long slabBytes() {
    return index.version().slabs().stream().mapToLong(slab -> slab.slab().stored.heapBytes()).sum();
  }

  @Test
  void theTotalsThatASlabRemembersForRegionsCount() {
    long before = slabBytes();
    for (int asked = 0; asked < 100; asked++) {
      long[] corners = {0, 0, 9_000 + asked / 2, 0, 0, 9_000};
      Region region = Region.of(List.of(new Stroke(Stroke.Kind.SHELL, 0, corners)));
      var regions = Selection.ALL.in(Collections.nCopies(Selection.MAX_REGIONS, region));
      index
          .version()
          .offer(
              Walk.of(BOX, Buckets.of(BOX).selecting(regions), new Totals(Selection.MAX_REGIONS)));
    }
    long grown = slabBytes() - before;
    assertTrue(grown > 50_000 && grown < 200_000, grown + " bytes");
  }

  private long rowsReadFrom(long leastValue) {
    var totals = new Totals(1);
    var values = new Selection(List.of(), leastValue, Long.MAX_VALUE);
    // Each box is new, so that only the filter's totals can spare a scan.
    var box = new Box(0, 65_537 + boxes++, 0, 65_537, 0, ROWS);
    index.version().offer(Walk.of(box, Buckets.of(box).selecting(values), totals));
    assertEquals(
        rig.held.stream().filter(row -> row.value() >= leastValue).count(), totals.count(0));
    return totals.rowsScanned();
  }

  @Test
  void aFiltersTotalsServeEveryPlaceUntilTheyGoUnused() {
    long before = rig.memory.heapBytes();
    assertTrue(rowsReadFrom(5_000) >= ROWS);
    assertTrue(rowsReadFrom(5_000) < ROWS / 10);
    assertTrue(rig.memory.filters.bytes() > 0);
    assertEquals(before + rig.memory.filters.bytes(), rig.memory.heapBytes());
    for (int tick = 0; tick < 1_000; tick++) {
      rig.memory.tick();
    }
    assertEquals(0, rig.memory.filters.bytes());
  }

  @Test
  void filtersThatComeOnceStayWithinTheLimitAndGiveWayToOneInUse() {
    FilterCache filters = rig.memory.filters;
    long limit = 100_000;
    for (int least = 1; least < 200; least++) {
      filters.trim(limit);
      for (int other = 0; other < 9; other++) {
        rowsReadFrom(10 * least + other);
      }
      assertTrue(filters.bytes() <= limit);
      filters.trim(limit);
      long read = rowsReadFrom(5_000);
      assertTrue(least < 3 || read < ROWS / 10, least + ": " + read);
    }
    assertTrue(filters.bytes() > limit / 2);
  }

  @Test
  void aThreadKeepsNoTallyForTheWidestGrid() {
    var grid =
        new Buckets(
            IntStream.rangeClosed(0, 65_536).toArray(),
            new int[] {0, 65_536},
            new long[] {0, ROWS});
    var totals = new Totals(65_536);
    index.version().offer(Walk.of(BOX, grid, totals));
    assertEquals(ROWS, IntStream.range(0, 65_536).mapToLong(totals::count).sum());
    assertThrows(IndexOutOfBoundsException.class, () -> SearchScratch.begin().tally.count(30_000));
  }
}
