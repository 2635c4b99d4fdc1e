package io.gridfold.hot;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.hot.search.SearchScratch;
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
