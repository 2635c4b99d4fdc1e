package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Old hours are divided by place. An hour is a second here, and fills twelve segments. */
class RegroupingTest {
  private static final String DONE = "gridfold_regroupings_total";
  private static final int HOUR = 1_000;
  private static final int ROWS = 250;
  private static final StoreSettings SETTINGS = new StoreSettings(4, 256, 3, 256, 256, HOUR, 0, 0);
  private static final int SIDE = 100_000;

  private static Reading anywhere(Rig rig, long time) {
    var random = rig.random;
    return new Reading(
        "c" + random.nextInt(40),
        time,
        random.nextInt(SIDE),
        random.nextInt(SIDE),
        random.nextInt(99));
  }

  private static void seal(Rig rig, IntFunction<Reading> rows) {
    rig.add(IntStream.range(0, ROWS).mapToObj(rows).toList());
    rig.checkpoint();
  }

  /** Twelve segments, the last of which runs over the end of the hour. */
  private static Rig withOneHour(long seed) {
    var rig = new Rig(SETTINGS, Feed.Kind.TRAFFIC, seed);
    for (int segment = 0; segment < 12; segment++) {
      long from = HOUR + 85L * segment;
      seal(rig, row -> anywhere(rig, from + row / 3));
    }
    return rig;
  }

  /** Seals rows that make the hour old, and stops as soon as they are durable. */
  private static void age(Rig rig) {
    rig.add(IntStream.range(0, ROWS).mapToObj(_ -> anywhere(rig, 9 * HOUR)).toList());
    sealOnly(rig);
  }

  private static void sealOnly(Rig rig) {
    for (var sealed = rig.store.checkpoint(); !sealed.isDone(); ) {
      step(rig);
    }
  }

  private static void step(Rig rig) {
    assertEquals(List.of(), rig.damage);
    assertFalse(rig.tasks.isEmpty(), "the store has stopped working");
    rig.work(1);
  }

  /** Stops once the regrouping has written two segments that no manifest names. */
  private static void beginToRegroup(Rig rig) {
    age(rig);
    while (rig.disk.list("tile").size() < 3 + rig.store.durable().files().size()) {
      step(rig);
    }
  }

  private static long scanned(Rig rig, Box box) {
    var totals = new Totals(1);
    rig.store.current().aggregate(Box.ALL, Buckets.of(box), totals);
    return totals.rowsScanned();
  }

  private static void assertNoStrayFiles(Rig rig) {
    assertEquals(1 + rig.store.durable().files().size(), rig.disk.list("tile").size());
  }

  @Example
  void aLongWindowScansLessAndAWholeHourScansNothing() {
    Rig rig = withOneHour(1);
    var place = new Box(SIDE / 4, 3 * SIDE / 4, SIDE / 4, 3 * SIDE / 4, 0, 3 * HOUR);
    long before = scanned(rig, place);
    age(rig);
    rig.settle();
    assertEquals(1, rig.counters.get(DONE));
    assertTrue(2 * scanned(rig, place) < before, scanned(rig, place) + " of " + before);
    assertEquals(0, scanned(rig, Box.ALL.during(HOUR, 2 * HOUR)));
    rig.verify();
    assertNoStrayFiles(rig);
  }

  @Example
  void aShortWindowScansAboutAsLittleAsBeforeAlsoOnceARetentionCutsTheDay() {
    Rig rig = withOneHour(1);
    var box = new Box(SIDE / 8, 7 * SIDE / 8, SIDE / 8, 7 * SIDE / 8, HOUR + 700, HOUR + 870);
    long before = scanned(rig, box);
    age(rig);
    rig.settle();
    assertEquals(1, rig.counters.get(DONE));
    assertTrue(scanned(rig, box) < 1.5 * before, scanned(rig, box) + " of " + before);

    // To a node with shorter hours this is a day, which does not expire soon.
    var shorter = new StoreSettings(4, 256, 3, 256, 256, HOUR / 24, 0, 0);
    rig.store =
        new NodeStores(rig.disk, rig.tasks::add, rig.counters, shorter)
            .open("tile", rig.damage::add);
    long rows = rig.store.size().rows();
    Box kept = Box.ALL.during(HOUR + 400, Box.FOREVER);
    rig.store.retain(kept);
    rig.settle();
    assertTrue(rig.store.size().rows() < 0.7 * rows);
    assertTrue(scanned(rig, box) < 1.5 * before, scanned(rig, box) + " of " + before);
    assertEquals(1, rig.counters.get(DONE));
    BruteForce.verify(rig.store.current(), rig.held, kept, rig.random);
  }

  @Example
  void anHourThatExpiresIsNotRewrittenAgainAndGoesWhole() {
    Rig rig = withOneHour(1);
    age(rig);
    rig.settle();
    long built = rig.counters.get("gridfold_store_built_rows_total");
    for (long horizon = HOUR; horizon <= 2 * HOUR; horizon += HOUR / 10) {
      Box kept = Box.ALL.during(horizon, Box.FOREVER);
      rig.store.retain(kept);
      rig.settle();
      BruteForce.verify(rig.store.current(), rig.held, kept, rig.random);
    }
    assertEquals(built, rig.counters.get("gridfold_store_built_rows_total"));
    assertEquals(
        rig.held.stream().filter(row -> row.time() >= 2 * HOUR).count(), rig.store.size().rows());
  }

  @Property(tries = 25)
  void lateRowsRepeatsAndRetentionMayComeAtAnyStep(@ForAll long seed) {
    Rig rig = withOneHour(seed);
    age(rig);
    Box kept = Box.ALL;
    while (!rig.tasks.isEmpty() && rig.counters.get(DONE) == 0) {
      rig.work(rig.random.nextInt(12));
      Reading repeat = List.copyOf(rig.held).get(rig.random.nextInt(12 * ROWS));
      rig.add(List.of(repeat, anywhere(rig, HOUR + rig.random.nextInt(HOUR))));
      sealOnly(rig);
      if (rig.random.nextInt(3) == 0) {
        kept = kept.during(Math.max(HOUR, kept.fromMillis()) + 40, Box.FOREVER);
        rig.store.retain(kept);
      }
    }
    rig.settle();
    assertTrue(rig.counters.get(DONE) > 0);
    BruteForce.verify(rig.store.current(), rig.held, kept, rig.random);
    assertNoStrayFiles(rig);
    rig.restart();
    BruteForce.verify(
        rig.stores.open("tile", rig.damage::add).current(), rig.held, kept, rig.random);
    assertEquals(List.of(), rig.damage);
  }

  @Property(tries = 25)
  void aRestartAtAnyStepLeavesEachReadingOnce(@ForAll long seed) {
    Rig rig = withOneHour(seed);
    age(rig);
    TileVersion before = rig.store.current();
    rig.work(rig.random.nextInt(40));
    BruteForce.verify(before, Set.copyOf(rig.held), Box.ALL, rig.random);
    rig.restart();
    rig.store = rig.stores.open("tile", rig.damage::add);
    rig.verify();
    assertNoStrayFiles(rig);
  }

  @Example
  void aCheckpointOfLateRowsKeepsWhatTheRegroupingHasWritten() {
    Rig rig = withOneHour(1);
    beginToRegroup(rig);
    List<String> files = rig.disk.list("tile");
    rig.add(List.of(anywhere(rig, HOUR)));
    sealOnly(rig);
    assertEquals(0, rig.counters.get(DONE));
    assertTrue(rig.disk.list("tile").containsAll(files), "some were deleted");
    rig.settle();
    assertEquals(1, rig.counters.get(DONE));
    rig.verify();
    assertNoStrayFiles(rig);
  }

  @Example
  void aStoreThatClosesGivesUpItsTurnAndItsFiles() {
    Rig rig = withOneHour(1);
    beginToRegroup(rig);
    var _ = rig.store.close();
    rig.settle();
    assertNoStrayFiles(rig);
    rig.store = rig.stores.open("tile", rig.damage::add);
    rig.scrub(new Scrub(), 0);
    assertEquals(1, rig.counters.get(DONE));
    rig.verify();
  }

  @Example
  void rowsOnOnePointArePartedInTimeAndThoseOfOneInstantStayAsTheyAre() {
    for (int instants : new int[] {ROWS, 1}) {
      var rig = new Rig(SETTINGS, Feed.Kind.TRAFFIC, 1);
      for (int segment = 0; segment < 5; segment++) {
        int value = segment;
        seal(rig, row -> new Reading("c" + row, HOUR + row % instants, 5, 5, value));
      }
      age(rig);
      rig.settle();
      assertEquals(instants > 1 ? 1 : 0, rig.counters.get(DONE));
      rig.verify();
      assertNoStrayFiles(rig);
    }
  }

  @Example
  void aSmallerNodeLeavesALargerOnesSegmentsAsTheyAre() {
    Rig rig = withOneHour(1);
    List<String> files = rig.disk.list("tile");
    var smaller = new StoreSettings(4, 64, 3, 64, 64, HOUR, 0, 0);
    rig.store =
        new NodeStores(rig.disk, rig.tasks::add, rig.counters, smaller)
            .open("tile", rig.damage::add);
    age(rig);
    rig.settle();
    assertTrue(rig.disk.list("tile").containsAll(files));
    rig.verify();
  }
}
