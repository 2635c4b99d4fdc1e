package io.gridfold.hot;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Hold;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.region.Region;
import io.gridfold.region.Stroke;
import io.gridfold.walk.Walk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a search leaves behind is counted, or is small. */
class SearchMemoryTest implements HeldRows {
  private static final int ROWS = 100_000;
  private static final Box BOX = new Box(0, 65_536, 0, 65_536, 0, ROWS);

  private final HotMemory memory =
      new HotMemory(Runnable::run, () -> false, 32 << 20, 1 << 30, _ -> {}, _ -> {});
  private final HotIndex index = new HotIndex(HotShape.of(1_024, 1L << 30), memory, () -> {});
  private final List<int[]> places = new ArrayList<>();

  /** A row comes each millisecond. */
  @BeforeEach
  void fill() {
    var random = new Random(1);
    while (places.size() < ROWS) {
      var builder = new RowsBuilder(500);
      for (int i = 0; i < 500; i++) {
        places.add(random.ints(2, 0, 65_536).toArray());
        builder.add("car", places.size() - 1, places.getLast()[1], places.getLast()[0], 1);
      }
      Rows rows = builder.build();
      index.add(rows, 0, rows.size());
      while (index.step(this, places.size())) {}
    }
  }

  private long slabBytes() {
    return Stream.of(index.version().slabs).mapToLong(view -> view.slab().heapBytes()).sum();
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

  @Override
  public Hold hold() {
    return Hold.NONE;
  }

  @Override
  public long count(long fromMillis, long untilMillis) {
    return (long) Math.clamp(untilMillis, 0, places.size())
        - Math.clamp(fromMillis, 0, places.size());
  }

  @Override
  public void read(long fromMillis, long untilMillis, Columns out) {
    for (int time = Math.clamp(fromMillis, 0, places.size());
        time < Math.min(untilMillis, places.size());
        time++) {
      out.add(places.get(time)[0], places.get(time)[1], time, 1);
    }
  }
}
