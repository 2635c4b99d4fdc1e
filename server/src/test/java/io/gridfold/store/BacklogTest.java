package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Work;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cars send what they have stored, one by one and in no order of time, beside a live feed. */
class BacklogTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final int REPORTS = 100;
  private static final int PERIOD_MILLIS = 5_000;
  private static final long MAX_VALUE = 999_999_999_999_999_999L;

  private Rig rig;
  private long nowMillis = START_MILLIS;
  private long mostValue = 1_000;
  private final List<List<Reading>> sent = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void everyVersionEqualsAScan(int seed) {
    start(seed);
    mostValue = seed % 2 == 0 ? MAX_VALUE : 1_000;
    var pinned = new ArrayList<Runnable>();
    var sealed = rig.store.checkpoint();
    for (int step = 1; step <= 45; step++) {
      addCars(1 + rig.random.nextInt(6));
      rig.add(sent.get(rig.random.nextInt(sent.size())));
      if (sealed.isDone() && rig.random.nextInt(5) == 0) {
        sealed = rig.store.checkpoint();
      }
      rig.store.foldTail();
      rig.stores.tick();
      rig.work(rig.random.nextInt(6));
      IntStream.range(0, 8).forEach(_ -> ask());
      if (step % 5 == 0) {
        TileVersion version = rig.store.current();
        List<Reading> held = List.copyOf(rig.held);
        pinned.add(() -> BruteForce.verifyTotals(version, held, Box.ALL, rig.random));
        pinned.getLast().run();
      }
    }
    BruteForce.verifySelections(rig.store.current(), rig.held, rig.random);
    pinned.forEach(Runnable::run);
    rig.settle();
    rig.verify();
  }

  @Test
  void itsRunsWaitForItsEndAndAreThenMergedOnce() {
    start(1);
    for (int run = 0; run < 12; run++) {
      addCarsDuringACheckpoint();
    }
    assertEquals(0, rig.counters.get("gridfold_compactions_total"));
    rig.checkpoint();
    assertEquals(1, rig.counters.get("gridfold_compactions_total"));
    assertTrue(depth() <= 2, depth() + " deep");
    long built = rig.counters.get("gridfold_store_built_rows_total");
    assertTrue(built <= 2 * ((Version) rig.store.current()).segments().rows, "built " + built);
    rig.verify();
  }

  @Test
  void oneThatNeverEndsIsMergedToo() {
    start(1);
    for (int run = 0; run < 40; run++) {
      addCarsDuringACheckpoint();
      assertTrue(depth() <= 16 + 2, depth() + " deep");
    }
    rig.verify();
  }

  @Test
  void searchesScanNeitherItsTailsNorItsRuns() {
    start(1);
    for (int run = 0; run < 3; run++) {
      addCarsDuringACheckpoint();
      rig.stores.tick();
      rig.settle();
    }
    assertEquals(3, rig.counters.get("gridfold_run_slabs_total"));
    addCars(20);
    rig.store.foldTail();
    for (int i = 0; i < 8; i++) {
      ask();
      rig.settle();
    }
    long[] scanned = {0};
    Work.counting((work, rows) -> scanned[0] += work == Work.ROW_SCANNED ? rows : 0, this::ask);
    assertEquals(0, scanned[0]);
  }

  private void start(int seed) {
    var settings = new StoreSettings(16, 4_096, 256, 1_024, 4_096, 1 << 30, 1 << 26, 1 << 26);
    rig = new Rig(settings, Feed.Kind.TRAFFIC, seed);
    for (int i = 0; i < 20; i++) {
      addCars(0);
      rig.store.foldTail();
      rig.settle();
    }
    assertTrue(((Version) rig.store.current()).hot().hasFront());
  }

  private void addCarsDuringACheckpoint() {
    addCars(8);
    var sealed = rig.store.checkpoint();
    addCars(1);
    rig.settle();
    assertTrue(sealed.isDone());
  }

  /** The live feed goes on for a tenth of a second. */
  private void addCars(int cars) {
    var rows = new ArrayList<Reading>();
    for (int i = 0; i < 100; i++) {
      rows.add(reading("live" + i, nowMillis++));
    }
    for (int car = 0; car < cars; car++) {
      var stored = new ArrayList<Reading>();
      long untilMillis = START_MILLIS - 60_000 - rig.random.nextInt(PERIOD_MILLIS);
      for (int report = 0; report < REPORTS; report++) {
        stored.add(reading("away" + sent.size(), untilMillis - (long) PERIOD_MILLIS * report));
      }
      Collections.shuffle(stored, rig.random);
      sent.add(stored);
      rows.addAll(stored);
    }
    rig.add(rows);
  }

  private Reading reading(String sensor, long timeMillis) {
    boolean parked = rig.random.nextInt(10) == 0;
    return new Reading(
        sensor,
        timeMillis,
        parked ? 7 : rig.random.nextInt(1 << 20),
        parked ? 7 : rig.random.nextInt(1 << 20),
        rig.random.nextLong(-mostValue, mostValue));
  }

  private void ask() {
    var box = new Box(0, 900_000, 0, 900_000, START_MILLIS - 300_000, nowMillis);
    var totals = new Totals(1);
    rig.store.current().aggregate(Box.ALL, Buckets.of(box), totals);
    assertEquals(rig.held.stream().filter(reading -> reading.in(box)).count(), totals.count(0));
  }

  /** How many runs have an instant in the middle of the backlog. */
  private long depth() {
    Box instant = Box.ALL.during(START_MILLIS - 300_000, START_MILLIS - 299_999);
    return ((Version) rig.store.current()).segments().during(instant).size();
  }
}
