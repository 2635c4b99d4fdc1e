package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Work;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs that are searched often get slabs in memory, which give the same answers. */
class RunSlabsTest {
  private static final String BUILT = "gridfold_run_slabs_total";
  private static final String POOL = "gridfold_hot_bytes";

  /** Each checkpoint has too few rows for a front, so all are in runs. */
  private static Rig inRuns(Feed.Kind kind, int checkpoints, long hotBytes) {
    var rig =
        new Rig(
            new StoreSettings(16, 512, 256, 1_024, 1 << 16, 1 << 30, 1 << 24, hotBytes), kind, 1);
    for (int i = 0; i < checkpoints; i++) {
      rig.add(250);
      rig.checkpoint();
    }
    assertEquals(0, rig.counters.get(POOL));
    return rig;
  }

  private static void search(Rig rig, int rounds) {
    for (int i = 0; i < rounds; i++) {
      BruteForce.verifyTotals(rig.store.current(), rig.held, Box.ALL, rig.random);
      rig.settle();
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyQuestionStaysExactWhileRunsMerge(Feed.Kind kind) {
    Rig rig = inRuns(kind, 12, 16 << 20);
    for (int i = 0; i < 5; i++) {
      search(rig, 2);
      BruteForce.verifySelections(rig.store.current(), rig.held, rig.random);
      rig.add(250);
      rig.checkpoint();
    }
    assertTrue(kind != Feed.Kind.TRAFFIC || rig.counters.get(BUILT) > 1);
  }

  @Test
  void aLargeRunIsNoLongerReadAndItsSlabGoesWhenUnused() {
    Rig rig = inRuns(Feed.Kind.TRAFFIC, 0, 16 << 20);
    rig.add(
        rig.random
            .longs(40_000, 0, 100_000)
            .mapToObj(time ->
                new Reading(
                    "car",
                    time,
                    rig.random.nextInt(1 << 20),
                    rig.random.nextInt(1 << 20),
                    rig.random.nextLong(-1L << 40, 1L << 40)))
            .toList());
    rig.checkpoint();
    search(rig, 3);
    assertTrue(rig.counters.get(POOL) > 0);
    assertEquals(0, storedPartsSearched(rig));
    for (int tick = 0; tick < 300; tick++) {
      rig.stores.tick();
    }
    assertEquals(0, rig.counters.get(POOL));
    search(rig, 1);
  }

  @Test
  void sideRunsGetSlabsBeforeAnyQueryAndKeepThem() {
    Rig rig = inRuns(Feed.Kind.LIVE, 0, 64 << 20);
    for (long now = 100_000; now < 160_000; now += 1_000) {
      long from = now;
      rig.add(
          IntStream.range(0, 500)
              .mapToObj(i ->
                  new Reading(
                      "car" + i,
                      from + 2L * i - (i % 50 == 25 ? 40_000 : 0),
                      rig.random.nextInt(1 << 20),
                      rig.random.nextInt(1 << 20),
                      i))
              .toList());
      rig.store.foldTail();
      rig.settle();
      if (now % 10_000 == 9_000) {
        rig.checkpoint();
      }
    }
    for (int tick = 0; tick < 600; tick++) {
      rig.stores.tick();
      rig.settle();
    }
    assertTrue(rig.counters.get(BUILT) > 0);
    assertEquals(0, storedPartsSearched(rig));
  }

  private static long storedPartsSearched(Rig rig) {
    var box = new Box(1_000, 900_000, 1_000, 900_000, 12_345, 87_654);
    long[] stored = {0};
    Work.counting(
        (work, units) -> stored[0] += work == Work.STORED_PART_SEARCHED ? units : 0,
        () ->
            BruteForce.verifyBuckets(
                rig.store.current(), List.copyOf(rig.held), Box.ALL, Buckets.of(box)));
    return stored[0];
  }

  @Test
  void aSmallPoolIsLeftToTheHotIndex() {
    Rig rig = inRuns(Feed.Kind.TRAFFIC, 16, 4 << 10);
    search(rig, 3);
    assertEquals(0, rig.counters.get(BUILT));
  }
}
