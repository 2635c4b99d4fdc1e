package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Scan;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.reading.Where;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The same boxes are asked for again and again, while the horizon rises, sensors come and go, rows
 * come late and twice, and the store restarts. So whatever a slab remembers meets all of those.
 */
class RisingHorizonTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final int SIDE_E7 = 1 << 20;
  private static final int STEPS = 100;

  private final Map<Reading, Long> firstCuts = new HashMap<>();
  private final List<Reading> all = new ArrayList<>();
  private Rig rig;
  private Random random;
  private Box kept = Box.ALL;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void totalsAndScansStayExact(long seed) {
    assertTrue(run(seed).get("gridfold_run_slabs_total") > 0);
  }

  Counters run(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    long hotBytes = oneOf(2 << 20, 16 << 20, 64 << 20);
    rig =
        new Rig(
            new StoreSettings(16, 512, 256, 1_024, 1 << 16, 1 << 30, 1 << 24, hotBytes),
            Feed.Kind.LIVE,
            seed);
    long stepMillis = oneOf(5, 100, 1_000, 4_000);
    long unitE6 = oneOf(0, 1, 100_000, 1L << 49);
    List<Box> places = Stream.generate(this::place).limit(3).toList();
    for (int step = 0; step < STEPS; step++) {
      long nowMillis = START_MILLIS + step * stepMillis;
      add(step, stepMillis, unitE6);
      keepHouse();
      if (random.nextInt(8) == 0) {
        long horizon = nowMillis - random.nextLong(20 * stepMillis, 70 * stepMillis);
        kept = kept.during(Math.max(horizon, kept.fromMillis()), Box.FOREVER);
        rig.store.retain(kept);
      }
      for (Box place : places) {
        long fromMillis = nowMillis - random.nextLong(1, STEPS * stepMillis);
        verifyTotals(place.during(fromMillis, random.nextBoolean() ? nowMillis : Box.FOREVER));
      }
      if (step % 10 == 9) {
        verifyScanSince(random.nextLong(rig.cut));
      }
    }
    assertEquals(List.of(), rig.damage);
    return rig.counters;
  }

  private long oneOf(long... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private Box place() {
    int west = random.nextInt(-SIDE_E7 / 4, SIDE_E7 / 2);
    int south = random.nextInt(-SIDE_E7 / 4, SIDE_E7 / 2);
    return new Box(west, west + SIDE_E7, south, south + SIDE_E7, 0, Box.FOREVER);
  }

  private static int tag(Reading reading) {
    return reading.lon() % 361;
  }

  private void add(int step, long stepMillis, long unitE6) {
    var rows = new RowsBuilder(0);
    rig.cut++;
    for (int row = 0; row < 400; row++) {
      long lateMillis = row % 16 == 3 ? random.nextLong(oneOf(30, 30, 900) * stepMillis) : 0;
      Reading one =
          row % 5 == 4
              ? all.get(random.nextInt(all.size()))
              : new Reading(
                  "car-" + (20 * step + random.nextInt(60)),
                  START_MILLIS + step * stepMillis + random.nextLong(stepMillis) - lateMillis,
                  random.nextInt(SIDE_E7),
                  random.nextInt(SIDE_E7),
                  unitE6 * random.nextInt(-500, 1_500));
      rows.add(one.sensor(), one.time(), one.lat(), one.lon(), one.value()).tagLast(tag(one));
      if (firstCuts.putIfAbsent(one, rig.cut) == null) {
        all.add(one);
      }
    }
    rig.store.add(rig.cut, List.of(rows.build()));
  }

  private void keepHouse() {
    rig.store.foldTail();
    for (long ticks = oneOf(0, 1, 1, 5, 160); ticks > 0; ticks--) {
      rig.stores.tick();
    }
    rig.work((int) oneOf(2, 1_000, 1_000));
    if (random.nextInt(5) == 0) {
      rig.checkpoint();
      if (random.nextInt(8) == 0) {
        rig.restart();
        rig.store = rig.stores.open("tile", rig.damage::add);
        rig.store.retain(kept);
      }
    }
  }

  private void verifyTotals(Box box) {
    TileVersion version = rig.store.current();
    Buckets plain = Buckets.of(box);
    BruteForce.verifyBuckets(version, all, kept, plain);

    int below = (int) oneOf(90, 180);
    var where = new Where(List.of(below), List.of());
    var totals = new Totals(1);
    version.aggregate(kept, plain.selecting(Selection.ALL.tagged(where)), totals);
    BruteForce.verifyAnswer(
        totals, all.stream().filter(one -> tag(one) < below).toList(), kept, plain);
  }

  private void verifyScanSince(long cut) {
    var found = new HashSet<Reading>();
    var cursor = rig.store.current().scan(kept, Scan.ALL.since(cut));
    while (cursor.next(1_000) instanceof Rows page) {
      for (int row = 0; row < page.size(); row++) {
        Reading one = Reading.of(page, row);
        assertTrue(firstCuts.containsKey(one) && one.in(kept) && found.add(one), one::toString);
        assertEquals(tag(one), page.tag(row));
      }
    }
    List<Reading> wanted =
        all.stream().filter(one -> one.in(kept) && firstCuts.get(one) > cut).toList();
    assertTrue(found.containsAll(wanted));
    assertTrue(rig.store.current().count(kept, cut) >= wanted.size());
  }
}
