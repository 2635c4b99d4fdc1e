package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cell.PlaceSample;
import io.gridfold.hot.SlabSource;
import io.gridfold.hot.TileSlab;
import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.ErasureRule;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Busy feeds whose rows crowd at a few instants, as when their times are whole seconds. */
class CoarseTimesTest {
  private static final long START = 1_800_000_000_000L;
  private static final int BIN_ROWS = 128;
  private static final int CARS = 1_100;

  /** The least of a real node. Smaller ones read all of a slab for its sample. */
  private static final int SEGMENT_ROWS = 1 << 17;

  private static final int MINUTE = 60_000;
  private static final int HOUR = 400 * MINUTE;
  private static final String REGROUPED = "gridfold_regroupings_total";

  private Rig rig = rig(HOUR);

  private static StoreSettings settings(long hourMillis) {
    return new StoreSettings(
        1_024, 2_048, BIN_ROWS, 1 << 20, SEGMENT_ROWS, hourMillis, 1 << 26, 1 << 27);
  }

  private static Rig rig(long hourMillis) {
    return new Rig(settings(hourMillis), Feed.Kind.TRAFFIC, 1);
  }

  private void report(long millis, int cars, IntUnaryOperator laterMillis) {
    var random = rig.random;
    rig.add(
        IntStream.range(0, cars)
            .mapToObj(car ->
                new Reading(
                    "c" + car,
                    millis + laterMillis.applyAsInt(car),
                    random.nextInt(3_000_000),
                    random.nextInt(3_000_000),
                    car % 100))
            .toList());
    rig.store.foldTail();
    rig.settle();
  }

  private List<TileSlab.At> slabs() {
    return ((Version) rig.store.current()).hot().slabs();
  }

  /** With 5,000 cars, the head cannot hold an instant until the next one comes. */
  @ParameterizedTest
  @CsvSource({
    "1100,1000,1",
    "1100,1000,5",
    "1100,250,1",
    "1100,10000,1",
    "200,1000,1",
    "5000,1000,1"
  })
  void aSlabTakesManyInstants(int cars, int gapMillis, int spreadMillis) {
    for (int instant = 0; instant < 80; instant++) {
      report(START + (long) instant * gapMillis, cars, car -> car * spreadMillis / cars);
      if (instant % 20 == 19) {
        rig.checkpoint();
      }
    }
    long inSlabs = slabs().stream().mapToLong(slab -> slab.rows().rows()).sum();
    assertTrue(slabs().size() <= 4, slabs().size() + " slabs");
    assertTrue(inSlabs > 0.75 * rig.held.size(), inSlabs + " rows of " + rig.held.size());
    rig.verify();
  }

  /** Leaves slabs of one instant each, as 0.6.0 did of any coarse feed. */
  private void reportSeldom(int times) {
    for (int i = 0; i < times; i++) {
      report(START + 5L * MINUTE * i, CARS, _ -> 0);
    }
    rig.checkpoint();
  }

  @Test
  void aSampleHasAsManyPointsWhereverInItsSlabsTimeTheRowsLie() {
    for (int second = 0; second < 70; second++) {
      report(START + 1_000L * second, CARS, _ -> 0);
    }
    rig.checkpoint();
    var slab = new SlabSource(slabs().getFirst());
    for (int seconds = 1; seconds < 20; seconds++) {
      long from = slab.bounds().fromMillis();
      Box box = Box.ALL.during(from, from + 1_000L * seconds);
      double points = PlaceSample.of(List.of(slab), box, 256, _ -> {}).size();
      assertEquals(1, points * 256 / slab.rowsIn(box), 0.6, seconds + " s");
    }
  }

  @Test
  void anOldHourOfSlabsWithOneInstantEachIsRegroupedEvenIfNoRowComesAfterARestart() {
    rig = rig(1L << 40);
    reportSeldom(900);
    assertTrue(slabs().size() > 800, slabs().size() + " slabs");
    rig.tasks.clear();
    rig.store =
        new NodeStores(rig.disk, rig.tasks::add, rig.counters, settings(5L * HOUR))
            .open("tile", rig.damage::add);
    rig.scrub(new Scrub(), 0);
    assertEquals(1, rig.counters.get(REGROUPED));
    assertTrue(slabs().size() <= 500, slabs().size() + " slabs");
    rig.verify();
  }

  @Test
  void anErasureDividesALargeSlabBeforeItBuildsAny() {
    var largeBins =
        new StoreSettings(1_024, 2_048, 8_192, 1 << 20, SEGMENT_ROWS, HOUR, 1 << 28, 1 << 27);
    rig = new Rig(largeBins, Feed.Kind.TRAFFIC, 1);
    report(START, 150_000, _ -> 0);
    report(START + 5_000, 20_000, _ -> 0);
    rig.checkpoint();
    assertTrue(slabs().getFirst().rows().rows() > SEGMENT_ROWS);
    var rule = ErasureRule.of(List.of(Box.ALL), Long.MIN_VALUE, Long.MAX_VALUE, Set.of("c7"));
    var filter = new ErasureFilter(List.of(rule));
    for (int tries = 0; ; tries++) {
      var sorted = rig.store.sort(filter, true);
      while (!rig.tasks.isEmpty()) {
        rig.work(1);
        for (Segment segment : ((Version) rig.store.current()).segments()) {
          assertTrue(segment.rows() <= SEGMENT_ROWS, segment.rows() + " rows");
        }
      }
      if (sorted.resultNow()) {
        break;
      }
      assertTrue(tries < 10, "the sorting does not end");
      rig.checkpoint();
    }
    rig.store.dropSorted();
    rig.store.add(++rig.cut, List.of());
    rig.held.removeIf(row -> row.sensor().equals("c7"));
    rig.verify();
  }
}
