package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cell.Run;
import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** A store answers as brute force does, whatever its rows and however they are arranged. */
class StoreTest {
  private static final Box EAST = new Box(0, 1 << 30, 0, 1 << 30, 0, Box.FOREVER);

  /** With no hot index, so that the tails and segments answer. */
  static final StoreSettings TINY_AND_COLD = new StoreSettings(4, 8, 4, 16, 96, 2_000, 4096, 0);

  private static final StoreSettings MEDIUM =
      new StoreSettings(100, 150, 3, 1500, 4000, 1000, 1 << 14, 0);

  @Property(tries = 200)
  void tiny(@ForAll Feed.Kind kind, @ForAll long seed) {
    verifyWhileGrowing(new Rig(StoreSettings.tiny(), kind, seed), 12);
    verifyWhileGrowing(new Rig(TINY_AND_COLD, kind, seed), 12);
  }

  @Property(tries = 18)
  void medium(@ForAll Feed.Kind kind, @ForAll long seed) {
    verifyWhileGrowing(new Rig(MEDIUM, kind, seed), 500);
  }

  @Property
  void big(@ForAll Feed.Kind kind) {
    var rig = new Rig(StoreSettings.standard(1 << 26, 1 << 26), kind, 1);
    rig.add(50_000);
    rig.grow(10, 2_000);
    rig.checkpoint();
    rig.add(List.copyOf(rig.held));
    rig.verify();
  }

  /** One round needs no search for sensors. Further ones follow the first, apart from strays. */
  @Property(tries = 12)
  void aSegmentNamesEachSensorOnceInWhateverOrderTheyReport(
      @ForAll @IntRange(min = 1, max = 4) int rounds, @ForAll long seed) {
    var rig = new Rig(StoreSettings.standard(1 << 26, 0), Feed.Kind.TRAFFIC, seed);
    var cars = new ArrayList<>(IntStream.range(0, 600).boxed().toList());
    for (int round = 0; round < rounds; round++) {
      long time = 1_800_000_000_000L + 5_000L * round;
      rig.add(cars.stream().map(car -> new Reading("car-" + car, time, car, 0, 1)).toList());
      Collections.rotate(cars, rig.random.nextInt(cars.size()));
      Collections.shuffle(cars.subList(0, rig.random.nextInt(cars.size())), rig.random);
      cars.set(rig.random.nextInt(cars.size()), 1_000 + round);
    }

    Run run = (Run) rig.checkpoint().files().getFirst().body();
    assertEquals(rig.held.stream().map(Reading::sensor).distinct().count(), run.sensorCount());
    rig.add(List.copyOf(rig.held));
    rig.verify();
  }

  @Example
  void aSealGivesWay() {
    var rig = new Rig(StoreSettings.standard(1 << 26, 0), Feed.Kind.TRAFFIC, 1);
    rig.add(5_000);
    var turns = new AtomicInteger();
    Turn.runUntil(() -> turns.incrementAndGet() < 0, rig::checkpoint);
    assertTrue(turns.get() > 0);
    assertEquals(0, rig.store.size().memoryBytes());
  }

  private static void verifyWhileGrowing(Rig rig, int mostRows) {
    rig.verify();
    rig.grow(15, mostRows);
    TileVersion old = rig.add(mostRows * 4);
    List<Reading> heldThen = List.copyOf(rig.held);
    rig.verify();
    rig.grow(25, mostRows);
    rig.verify();
    rig.add(List.copyOf(rig.held));
    rig.checkpoint();
    rig.verify();
    assertEquals(0, rig.store.size().memoryBytes());
    BruteForce.verify(old, heldThen, Box.ALL, rig.random);
    assertEquals(List.of(), rig.damage);
  }

  @Property(tries = 60)
  void retainingKeepsAllThatIsInTheBox(@ForAll Feed.Kind kind, @ForAll long seed) {
    var rig = new Rig(StoreSettings.tiny(), kind, seed);
    rig.add(1);
    rig.grow(30, 20);
    rig.checkpoint();
    // The second ends the open slab.
    long cut = rig.checkpoint().cut();
    Reading corner = new ArrayList<>(rig.held).get(rig.random.nextInt(rig.held.size()));
    var box =
        new Box(corner.lon(), 1 << 30, -900_000_000, corner.lat() + 1, corner.time(), Box.FOREVER);
    rig.store.retain(box);
    rig.settle();
    long inside = rig.held.stream().filter(reading -> reading.in(box)).count();
    assertTrue(3 * rig.store.size().rows() <= 4 * inside);
    assertEquals(cut, rig.store.durable().cut());
    rig.grow(10, 20);
    BruteForce.verify(rig.store.current(), rig.held, box, rig.random);
  }

  @Example
  void rowsStayInTailsWhileFoldingIsPaused() {
    var rig = new Rig(StoreSettings.tiny(), Feed.Kind.TRAFFIC, 1);
    rig.stores.pauseFolding(true);
    rig.add(500);
    rig.store.foldTail();
    rig.settle();
    assertEquals(rig.held.size(), rig.store.size().unfoldedRows());
    rig.verify();
    rig.stores.pauseFolding(false);
    rig.settle();
    rig.add(1);
    rig.store.foldTail();
    rig.settle();
    assertEquals(0, rig.store.size().unfoldedRows());
    rig.verify();
  }

  @Example
  void aRepeatedBoxIsRememberedAndStillCountsLateRows() {
    var rig = new Rig(MEDIUM, Feed.Kind.TRAFFIC, 1);
    rig.add(5_000);
    rig.checkpoint();
    assertTrue(ask(rig, EAST).rowsScanned() > 0);
    ask(rig, EAST);
    assertEquals(0, ask(rig, EAST).rowsScanned());
    Reading first = rig.held.iterator().next();
    rig.add(List.of(new Reading("late", first.time(), first.lat(), 1, 7)));
    long expected = rig.held.stream().filter(reading -> reading.in(EAST)).count();
    assertEquals(expected, ask(rig, EAST).count(0));
    rig.checkpoint();
    assertEquals(expected, ask(rig, EAST).count(0));
  }

  @Example
  void oldSegmentsAreCompactedIntoThickSlabs() {
    var rig = new Rig(new StoreSettings(16, 16, 3, 500, 9000, 60_000, 0, 0), Feed.Kind.TRAFFIC, 1);
    rig.add(10_000);
    rig.checkpoint();
    // An edge along the first split would cross few leaves in any slab.
    var offCentre = new Box(300_000, 1 << 30, 0, 1 << 30, 0, Box.FOREVER);
    long scannedWhileRecent = ask(rig, offCentre).rowsScanned();
    rig.add(
        rig.held.stream()
            .map(old -> new Reading("west", old.time() + 3_600_000, old.lat(), -1, old.value()))
            .toList());
    rig.checkpoint();
    long scanned = ask(rig, offCentre).rowsScanned();
    assertTrue(scanned < scannedWhileRecent / 2, scanned + " against " + scannedWhileRecent);
    rig.verify();
  }

  private static Totals ask(Rig rig, Box box) {
    var totals = new Totals(1);
    rig.store.current().aggregate(Box.ALL, Buckets.of(box), totals);
    return totals;
  }

  @Example
  void aQuietTileKeepsFewFiles() {
    var rig =
        new Rig(new StoreSettings(16, 16, 3, 1 << 20, 1 << 20, 0, 0, 0), Feed.Kind.TRAFFIC, 1);
    for (int i = 0; i < 500; i++) {
      rig.add(5);
      rig.checkpoint();
    }
    assertTrue(rig.disk.list("tile").size() <= 14, rig.disk.list("tile").toString());
    rig.verify();
  }

  @Example
  void aWindowsEndScansOneThinSlab() {
    var rig =
        new Rig(
            new StoreSettings(16, 16, 3, 1 << 16, 1 << 20, 120_000, 0, 0), Feed.Kind.TRAFFIC, 1);
    rig.add(40_000);
    rig.checkpoint();
    long middle = rig.held.stream().mapToLong(Reading::time).sorted().toArray()[20_000];
    Box all = Box.ALL;
    Totals totals =
        ask(
            rig,
            new Box(
                all.lonFromE7(), all.lonUntilE7(), all.latFromE7(), all.latUntilE7(), 0, middle));
    assertEquals(rig.held.stream().filter(row -> row.time() < middle).count(), totals.count(0));
    assertTrue(totals.rowsScanned() < 40_000 / 6, totals.rowsScanned() + " scanned");
  }

  @Example
  void aBackfillSharesNoCellWithTheLiveFeed() {
    for (int slabRows : new int[] {1 << 20, 3000}) {
      var rig =
          new Rig(
              new StoreSettings(16, 512, 3, slabRows, 1 << 20, 1L << 40, 0, 0),
              Feed.Kind.TRAFFIC,
              1);
      long now = 1_800_000_000_000L;
      rig.add(
          IntStream.range(0, 10_000)
              .mapToObj(i ->
                  new Reading("car", now + i - (i % 3 == 0 ? 172_800_000 : 0), i % 97, i % 89, 1))
              .toList());
      rig.checkpoint();
      Box all = Box.ALL;
      Totals live =
          ask(
              rig,
              new Box(
                  all.lonFromE7(),
                  all.lonUntilE7(),
                  all.latFromE7(),
                  all.latUntilE7(),
                  now - 600_000,
                  Box.FOREVER));
      assertEquals(6_666, live.count(0));
      assertEquals(0, live.rowsScanned());
    }
  }

  @Example
  void coveredCellsAreNotScanned() {
    var rig =
        new Rig(new StoreSettings(16, 16, 3, 1 << 20, 1 << 20, 0, 0, 0), Feed.Kind.TRAFFIC, 1);
    rig.add(40_000);
    rig.checkpoint();
    Totals totals = ask(rig, EAST);
    assertTrue(totals.rowsScanned() < totals.count(0) / 10, totals.rowsScanned() + " scanned");
  }
}
