package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.hot.HotVersion;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.region.Geometry;
import io.gridfold.region.Region;
import io.gridfold.region.Stroke;
import io.gridfold.store.LiveFeed.Habit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The hot index, through the store that it serves. */
class HotIndexTest {
  /** A pool of this size still overwrites what is freed. */
  private static final long PLENTY = 1 << 26;

  private static final long FOR_EVER = 1L << 40;

  private Rig rig;
  private LiveFeed feed;

  @ParameterizedTest
  @EnumSource
  void tinyIndexesEqualAScanAtEveryPinnedVersion(Habit habit) {
    for (int seed = 0; seed < 12; seed++) {
      long hotBytes = seed % 3 == 0 ? 400_000 : PLENTY;
      start(habit, 2 << seed % 4, 300, hotBytes, seed % 2 == 0 ? 900 : FOR_EVER, seed);
      verifyWhileGrowing(60, 60);
    }
  }

  @ParameterizedTest
  @EnumSource
  void indexesOfSeveralCellsAndFullGroupsEqualAScan(Habit habit) {
    start(habit, habit.name().length() % 2 == 0 ? 2_048 : 8_192, 25_000, PLENTY, FOR_EVER, 1);
    verifyWhileGrowing(24, 12_000);
  }

  @Test
  void aWindowScansFewOfItsRowsAndARepeatedOneFewerStill() {
    start(Habit.NONE, 1_024, 4_000, PLENTY, FOR_EVER, 1);
    add(200_000);
    var box =
        new Box(
            -90_000,
            90_000,
            524_900_000,
            525_100_000,
            feed.nowMillis() - 150_001,
            feed.nowMillis());
    Totals first = ask(box);
    assertTrue(first.count(0) > 60_000);
    assertTrue(first.rowsScanned() < first.count(0) / 2, "scanned " + first.rowsScanned());
    for (int i = 0; i < 5; i++) {
      ask(box);
    }
    Totals again = ask(box);
    assertEquals(first.count(0), again.count(0));
    assertTrue(again.rowsScanned() < first.rowsScanned() / 8, "scanned " + again.rowsScanned());
  }

  @Test
  void aSearchScansFewOfTheRowsThatWaitToBeFolded() {
    start(Habit.NONE, 1_024, 4_000, PLENTY, FOR_EVER, 1);
    add(20_000);
    var street = new Box(0, 20_000, 525_010_000, 525_030_000, hotFromMillis(), Box.FOREVER);
    rig.stores.pauseFolding(true);
    for (int i = 0; i < 100; i++) {
      add(1_000);
      for (int query = 0; query < 100; query++) {
        rig.store.current().aggregate(Box.ALL, Buckets.of(street), new Totals(1));
      }
    }
    var other = new Box(-20_000, 0, 524_970_000, 524_990_000, hotFromMillis(), Box.FOREVER);
    Totals totals = ask(other);
    assertTrue(totals.rowsBuffered() > 95_000, "unfolded " + totals.rowsBuffered());
    assertTrue(totals.rowsScanned() < 30_000, "scanned " + totals.rowsScanned());
    rig.verify();
    rig.stores.pauseFolding(false);
    add(1_000);
    assertEquals(0, rig.store.size().unfoldedRows());
    assertEquals(rig.held.size() - hot().rows(), ask(other).rowsBuffered());
    rig.verify();
  }

  /** More boxes than there are slots, in turns, so that they displace each other. */
  @ParameterizedTest
  @EnumSource(names = {"NONE", "VALUES_DRIFT", "HUGE_VALUES"})
  void savedBoxesStayExactAsTheirWindowsSlide(Habit habit) {
    start(habit, 128, 3_000, PLENTY, FOR_EVER, 2);
    add(6_000);
    for (int turn = 0; turn < 240; turn++) {
      add(turn % 3 * 50);
      for (int i = 0; i < 3; i++) {
        int side = 20_000 + 9_000 * (turn / 24 * 3 + i);
        long[] edges = new long[turn % 2 * 6 + 2];
        Arrays.setAll(
            edges,
            k -> feed.nowMillis() + 5 - 5_000L * (edges.length - 1 - k) / (edges.length - 1));
        var buckets =
            new Buckets(
                new int[] {-side, side / 2}, new int[] {525_000_000 - side, 525_000_007}, edges);
        BruteForce.verifyBuckets(rig.store.current(), List.copyOf(rig.held), Box.ALL, buckets);
      }
    }
  }

  @Test
  void aFloodOnOnePointAndInstantIsCountedOnce() {
    start(Habit.NONE, 8_192, 4_000, PLENTY, FOR_EVER, 1);
    add(30_000);
    long instant = feed.nowMillis();
    List<Reading> flood =
        IntStream.range(0, 70_000)
            .mapToObj(i -> new Reading("s" + i, instant, 525_000_007, -7, 100_000L * (i % 9)))
            .toList();
    rig.add(flood);
    add(40_000);
    rig.add(flood);
    add(100);
    assertTrue(hotFromMillis() < instant);
    assertTrue(
        ask(new Box(-7, -6, 525_000_007, 525_000_008, instant, instant + 1)).count(0) >= 70_000);
    BruteForce.verifyTotals(rig.store.current(), rig.held, Box.ALL, rig.random);
  }

  @Test
  void aRegionScansOnlyItsEdgeAndARepeatedOneLess() {
    start(Habit.NONE, 1_024, 400_000, PLENTY, FOR_EVER, 1);
    add(200_000);
    rig.checkpoint();
    long[] corners = {-900_000, 524_000_000, 900_000, 524_000_000, 900_000, 526_000_000};
    Region half = Region.of(List.of(new Stroke(Stroke.Kind.SHELL, 0, corners)));
    var totals = new Totals(1);
    Box recent = Box.ALL.during(feed.nowMillis() - 150_001, Box.FOREVER);
    Buckets everywhere = Buckets.of(recent).selecting(Selection.ALL.in(List.of(half)));
    rig.store.current().aggregate(Box.ALL, everywhere, totals);
    assertEquals(
        rig.held.stream()
            .filter(row -> row.in(recent) && Geometry.holds(half, row.lon(), row.lat()))
            .count(),
        totals.count(0));
    assertTrue(totals.rowsScanned() < totals.count(0) / 2, "scanned " + totals.rowsScanned());
    rig.store.current().aggregate(Box.ALL, everywhere, new Totals(1));
    var again = new Totals(1);
    rig.store.current().aggregate(Box.ALL, everywhere, again);
    assertEquals(totals.sumE6(0), again.sumE6(0));
    assertTrue(again.rowsScanned() < totals.rowsScanned() / 2, "scanned " + again.rowsScanned());
    BruteForce.verifyRegions(rig.store.current(), List.copyOf(rig.held), 3, rig.random);
    BruteForce.verifyGrids(rig.store.current(), List.copyOf(rig.held), rig.random);
  }

  @Test
  void aSuddenCrowdGetsSplitsOfItsOwn() {
    start(Habit.CROWD_MOVES, 8_192, 100_000, PLENTY, FOR_EVER, 1);
    add(199_000);
    Totals half =
        ask(new Box(40_000, 50_000, 0, 900_000_000, feed.nowMillis() - 70_000, feed.nowMillis()));
    assertTrue(half.count(0) > 24_000);
    assertTrue(half.rowsScanned() < half.count(0), "scanned " + half.rowsScanned());
  }

  /**
   * Its bins last a second or more, so at most one of these jumps comes just as a bin ends. Bins of
   * 1,024 rows get 64 times fuller, as a real node's do.
   */
  @ParameterizedTest
  @CsvSource({"8000, 1000, 150", "8500, 1000, 150", "8000, 1024, 9600", "8500, 1024, 9600"})
  void aFeedThatOutgrowsItsBinsGetsANewSlabAtOnce(int calmRows, int binRows, int rowsAStep) {
    start(Habit.NONE, binRows, 4_000, PLENTY, FOR_EVER, 1);
    add(calmRows);
    long splits = rig.counters.get("gridfold_cell_splits_total");
    for (int millis = 0; millis < 300; millis += 5) {
      long time = feed.nowMillis() + millis;
      rig.add(
          rig.random
              .ints(rowsAStep, 0, 100_000)
              .mapToObj(at -> new Reading("a", time, at, at, 0))
              .toList());
      rig.store.foldTail();
      rig.settle();
    }
    assertTrue(rig.counters.get("gridfold_cell_splits_total") > splits);
    rig.verify();
  }

  @Test
  void aNewTileIsInItsIndexFromItsFirstRow() {
    start(Habit.NONE, 1_024, 4_000, PLENTY, FOR_EVER, 1);
    add(5_000);
    assertTrue(hotFromMillis() <= LiveFeed.START_MILLIS);
    rig.verify();
  }

  @Test
  void sparseHistoryInOrderOfTimeIsLeftToTheSegments() {
    start(Habit.NONE, 1_024, 4_000, PLENTY, FOR_EVER, 1);
    for (int request = 0; request < 20; request++) {
      rig.add(
          LongStream.range(2_000L * request, 2_000L * (request + 1))
              .mapToObj(i -> new Reading("a", LiveFeed.START_MILLIS + 6_000 * i, 1, (int) i, 0))
              .toList());
      rig.store.foldTail();
      rig.settle();
    }
    // Indexing them all would take 15,000 bins, in over a hundred slabs of 63 splits.
    long splits = rig.counters.get("gridfold_cell_splits_total");
    assertTrue(splits < 10 * 63, splits + " splits");
    rig.verify();
  }

  @Test
  void afterARestartItLoadsAsFarBackAsQueriesReachAndBuildsNothing() {
    start(Habit.NONE, 64, 800, PLENTY, FOR_EVER, 1);
    add(40_000);
    restart();
    long built = rig.counters.get("gridfold_store_built_rows_total");
    add(1_000);
    assertTrue(hotFromMillis() > feed.nowMillis() - 1_500);
    long wanted = feed.nowMillis() - 20_000;
    ask(Box.ALL.during(wanted, Box.FOREVER));
    rig.settle();
    assertTrue(hotFromMillis() <= wanted && hotFromMillis() > wanted - 10_000);
    assertEquals(built, rig.counters.get("gridfold_store_built_rows_total"));
    rig.verify();
  }

  @Test
  void itStaysWithinItsMemoryByDroppingItsOldestSlabs() {
    start(Habit.NONE, 256, 800, 1_500_000, FOR_EVER, 1);
    for (int i = 0; i < 60; i++) {
      add(3_000);
      rig.checkpoint();
      assertTrue(rig.counters.get("gridfold_hot_bytes") <= 1_500_000 / 32 * 31);
    }
    assertTrue(hotFromMillis() > LiveFeed.START_MILLIS + 60_000);
    assertTrue(hotFromMillis() < feed.nowMillis() - 8_000);
    rig.verify();
    var closed = rig.store.close();
    rig.settle();
    assertTrue(closed.isDone());
    assertEquals(0, rig.counters.get("gridfold_hot_bytes"));
  }

  @Test
  void aTileThatHasEndedKeepsNoRowsInItsHeadAndStillTakesLateOnes() {
    start(Habit.NONE, 8_192, 4_000, PLENTY, FOR_EVER, 1);
    add(80_000);
    rig.checkpoint();
    rig.store.retain(Box.ALL.during(0, feed.nowMillis() + 3_000));
    long open = hot().headRows();
    add(50);
    rig.checkpoint();
    long closed = hot().headRows();
    assertTrue(closed < open / 8, closed + " rows in heads, and " + open + " before");
    add(1_000);
    assertTrue(hotFromMillis() < feed.nowMillis() - 20_000);
    rig.verify();
  }

  /** One head would need 25,000 or 100,000 rows, and an index may have 16,384. */
  @ParameterizedTest
  @EnumSource(names = {"SENT_AGAIN", "RESUMES"})
  void disorderThatNoHeadCouldHoldGoesToSideRunsAndTheFrontGoesOn(Habit habit) {
    Totals recent = recentTotalsAmid(habit, 0);
    assertTrue(recent.rowsScanned() < recent.count(0) / 3, "scanned " + recent.rowsScanned());
    rig.verify();
  }

  @ParameterizedTest
  @EnumSource(names = {"SENT_AGAIN", "RESUMES"})
  void aSearchAmidDisorderScansATwentiethOfItsRows(Habit habit) {
    Totals recent = recentTotalsAmid(habit, 10);
    assertTrue(recent.rowsScanned() < recent.count(0) / 20, "scanned " + recent.rowsScanned());
  }

  /** Side runs get their slabs at a tick, so with none they are searched as they are. */
  private Totals recentTotalsAmid(Habit habit, int ticks) {
    start(habit, 256, 50_000, PLENTY, FOR_EVER, 1);
    for (int i = 0; i < 200; i++) {
      add(1_000);
      rig.checkpoint();
      for (int tick = 0; tick < ticks; tick++) {
        rig.stores.tick();
        rig.settle();
      }
      assertTrue(hot().hasFront());
      assertTrue(hot().headRows() <= 8_192);
    }
    return ask(Box.ALL.during(feed.nowMillis() - 150_001, feed.nowMillis()));
  }

  @Test
  void aFullPoolAmidDisorderCostsOnlyTheOldestBins() {
    start(Habit.SENT_AGAIN, 256, 50_000, 1_000_000, FOR_EVER, 1);
    add(1_000);
    for (int i = 0; i < 300; i++) {
      add(1_000);
      rig.checkpoint();
      assertTrue(hot().hasFront() && hot().memoryFromMillis() < feed.nowMillis() - 20_000);
    }
    assertTrue(hotFromMillis() > LiveFeed.START_MILLIS + 50_000);
    rig.verify();
  }

  /** The backlog has twenty times the rows of the feed. The head may grow by one bin. */
  @ParameterizedTest
  @CsvSource({"1000, 1200", "1024, 4272"})
  void aBacklogNeitherFillsTheHeadNorEndsTheSlab(int binRows, int mostGrowth) {
    start(Habit.NONE, binRows, 40, PLENTY, FOR_EVER, 1);
    add(40_000);
    long calm = hot().headRows();
    long held = hot().rows();
    int slabs = hot().slabs().size();
    for (int i = 0; i < 100; i++) {
      rig.add(
          rig.random
              .longs(1_000, LiveFeed.START_MILLIS, LiveFeed.START_MILLIS + 10_000)
              .mapToObj(time -> new Reading("b", time, rig.random.nextInt(100_000), 1, 0))
              .toList());
      add(50);
      assertTrue(hot().headRows() < calm + mostGrowth);
    }
    assertEquals(slabs, hot().slabs().size());
    assertTrue(hot().rows() > held + 4_800 && hot().rows() <= held + 5_000);
    rig.verify();
  }

  @Test
  void aLiveFeedGetsAnIndexAfterRowsInNoOrder() {
    start(Habit.NONE, 64, 800, PLENTY, FOR_EVER, 1);
    for (int i = 0; i < 300; i++) {
      rig.add(
          rig.random
              .longs(100, 0, 2 * LiveFeed.START_MILLIS)
              .mapToObj(time -> new Reading("old", time, 1, 1, 1))
              .toList());
      rig.store.foldTail();
      rig.settle();
    }
    add(12_000);
    rig.checkpoint();
    assertTrue(hotFromMillis() < feed.nowMillis() - 2_000);
    assertTrue(
        ask(Box.ALL.during(feed.nowMillis() - 2_000, feed.nowMillis())).rowsScanned() < 1_000);
    rig.verify();
  }

  private void start(
      Habit habit, int binRows, int phaseRows, long hotBytes, long spanMillis, long seed) {
    var settings =
        new StoreSettings(
            16 + binRows / 8,
            2 * binRows,
            binRows,
            64 * binRows,
            256 * binRows,
            spanMillis,
            1 << 26,
            hotBytes);
    rig = new Rig(settings, Feed.Kind.TRAFFIC, seed);
    feed = new LiveFeed(habit, phaseRows, new Random(seed));
  }

  /** Background work is left half done, and old versions are asked again at the end. */
  private void verifyWhileGrowing(int adds, int mostRows) {
    var pinned = new ArrayList<Runnable>();
    boolean everHot = false;
    for (int i = 1; i <= adds; i++) {
      for (int piece = 0; piece < 8; piece++) {
        rig.add(feed.next(rig.random.nextInt(mostRows / 8 + 1)));
        rig.store.foldTail();
        rig.work(rig.random.nextInt(4));
      }
      Version version = (Version) rig.store.current();
      everHot |= !version.hot().slabs().isEmpty();
      if (i % 3 == 0) {
        List<Reading> held = List.copyOf(rig.held);
        Runnable verify = () -> BruteForce.verifyTotals(version, held, Box.ALL, rig.random);
        verify.run();
        if (i % 12 == 0) {
          pinned.add(verify);
          pinned.add(() -> BruteForce.verifyRegions(version, held, 2, rig.random));
          pinned.add(() -> BruteForce.verifyGrids(version, held, rig.random));
        }
      }
      if (i == adds * 2 / 3) {
        restart();
      } else if (rig.random.nextInt(6) == 0) {
        rig.checkpoint();
      }
    }
    assertTrue(everHot);
    assertFalse(pinned.isEmpty());
    pinned.forEach(Runnable::run);
  }

  private void restart() {
    rig.checkpoint();
    rig.restart();
    rig.store = rig.stores.open("tile", rig.damage::add);
  }

  private void add(int rows) {
    for (int added = 0; added < rows; added += 50) {
      rig.add(feed.next(50));
      rig.store.foldTail();
      rig.settle();
    }
  }

  private Totals ask(Box box) {
    var totals = new Totals(1);
    rig.store.current().aggregate(Box.ALL, Buckets.of(box), totals);
    assertEquals(rig.held.stream().filter(reading -> reading.in(box)).count(), totals.count(0));
    return totals;
  }

  /** From this time on, the on-time rows are in memory. */
  private long hotFromMillis() {
    return Math.max(hot().memoryFromMillis(), hot().slabs().getFirst().rows().fromMillis());
  }

  private HotVersion hot() {
    return ((Version) rig.store.current()).hot();
  }
}
