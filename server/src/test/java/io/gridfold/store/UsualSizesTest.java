package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.breakdown.PlaceTallies;
import io.gridfold.breakdown.TileTallies;
import io.gridfold.breakdown.WindowTallies;
import io.gridfold.cell.Run;
import io.gridfold.env.Work;
import io.gridfold.hot.stored.ScannedRows;
import io.gridfold.hot.stored.SlabRig;
import io.gridfold.hot.stored.SlabVersion;
import io.gridfold.reading.Box;
import io.gridfold.reading.Breakdown;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Scan;
import io.gridfold.reading.Selection;
import io.gridfold.reading.SensorSet;
import io.gridfold.reading.Where;
import io.gridfold.region.Region;
import io.gridfold.region.Stroke;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * At a real node's thresholds, a few sensors or one place fill cells and blocks far beyond what the
 * tiny settings of other tests reach.
 */
class UsualSizesTest {
  private static final int ROWS = 160_000;
  private static final int CUT_ROWS = 2_000;

  enum Shape {
    ONE_FIXED_SENSOR,
    FOUR_FIXED_SENSORS,
    ONE_MOVING_SENSOR,
    ONE_PLACE,
    ONE_INSTANT;

    Reading reading(int row) {
      long time = 1_000_000 + 2L * row;
      long value = row * 7L % 50;
      return switch (this) {
        case ONE_FIXED_SENSOR -> new Reading("mic", time, 5, 5, value);
        case FOUR_FIXED_SENSORS -> new Reading("mic-" + row % 4, time, row % 4, row % 4, value);
        case ONE_MOVING_SENSOR -> new Reading("car", time, row % 1_009, row % 997, value);
        case ONE_PLACE -> new Reading("car-" + row % 9_000, time, 5, 5, value);
        case ONE_INSTANT -> new Reading("car-" + row % 7, 1_000_000, row % 1_009, row % 997, value);
      };
    }
  }

  private final Rig rig = new Rig(StoreSettings.standard(8 << 20, 1 << 27), Feed.Kind.TRAFFIC, 1);

  private static int heading(Reading reading) {
    return (int) reading.value() + 1;
  }

  private List<Reading> feed(Shape shape, int count) {
    List<Reading> all = IntStream.range(0, count).mapToObj(shape::reading).toList();
    for (int from = 0; from < count; from += CUT_ROWS) {
      var rows = new RowsBuilder(CUT_ROWS);
      for (Reading one : all.subList(from, from + CUT_ROWS)) {
        rows.add(one.sensor(), one.time(), one.lat(), one.lon(), one.value()).tagLast(heading(one));
      }
      rig.store.add(++rig.cut, List.of(rows.build()));
      rig.store.foldTail();
      rig.settle();
      if (rig.cut % 10 == 0) {
        rig.checkpoint();
      }
    }
    return all;
  }

  @ParameterizedTest
  @EnumSource
  void eachQuestionWithEachFilterEqualsAScan(Shape shape) {
    List<Reading> all = feed(shape, ROWS);
    TileVersion version = rig.store.current();
    var everywhere =
        Region.of(
            List.of(new Stroke(Stroke.Kind.SHELL, 0, new long[] {-9, -9, 9_000, -9, -9, 9_000})));
    verify(all, Selection.ALL, _ -> true);
    verify(all, Selection.ALL.in(List.of(everywhere)), _ -> true);
    verify(all, new Selection(List.of(), 20, 40), one -> one.value() >= 20 && one.value() <= 40);
    verify(all, Selection.ALL.tagged(new Where(List.of(30), List.of())), one -> heading(one) < 30);
    BruteForce.verifyGrids(version, all, rig.random);
    BruteForce.verifyRegions(version, all, 2, rig.random);
  }

  /** Exports of all and of one sensor, percentiles and the count of sensors. */
  private void verify(List<Reading> all, Selection selection, Predicate<Reading> passes) {
    List<Reading> expected = all.stream().filter(passes).toList();
    String sensor = expected.getFirst().sensor();
    verifyExport(Scan.of(selection), expected);
    verifyExport(
        Scan.of(selection.ofSensors(SensorSet.of(List.of(sensor)))),
        expected.stream().filter(one -> one.sensor().equals(sensor)).toList());

    var breakdown = new Breakdown(true, true, new long[] {0, Box.FOREVER}, Breakdown.MOST_WORDS);
    Buckets buckets = Buckets.of(Box.ALL).selecting(selection).with(null, breakdown);
    var tile = new TileTallies(rig.store.current().packed(Box.ALL, buckets));
    var window = new WindowTallies(new PlaceTallies(List.of(tile)), 0, 1);
    long[] values = expected.stream().mapToLong(Reading::value).sorted().toArray();
    assertArrayEquals(
        values, LongStream.rangeClosed(1, values.length).map(window.distribution()::at).toArray());
    assertEquals(
        expected.stream().map(Reading::sensor).distinct().count(), window.middleSensor().sensors());
  }

  private void verifyExport(Scan scan, List<Reading> expected) {
    var left = new HashSet<>(expected);
    TileVersion.Cursor cursor = rig.store.current().scan(Box.ALL, scan);
    while (cursor.next(10_000) instanceof Rows page) {
      for (int row = 0; row < page.size(); row++) {
        assertTrue(left.remove(Reading.of(page, row)));
      }
    }
    assertEquals(0, left.size());
  }

  @ParameterizedTest
  @EnumSource(names = "ONE_INSTANT", mode = EnumSource.Mode.EXCLUDE)
  void readingsThatAreSentAgainDecodeFewOthersEach(Shape shape) {
    List<Reading> all = feed(shape, 2 * ROWS);
    assertTrue(rig.counters.get("gridfold_slab_joins_total") > 0);
    long[] decoded = {0};
    Work.counting(
        (work, units) -> {
          decoded[0] += work == Work.SENSOR_DECODED ? units : 0;
          assertTrue(decoded[0] < 50L * ROWS, "so many sensors were decoded");
        },
        () -> rig.store.add(++rig.cut, List.of(Reading.rows(all.subList(0, ROWS)))));
    assertTrue(decoded[0] > 0);
    assertEquals(all.size(), rig.store.size().rows());
  }

  /** Each of 2,000 cars reports 80 times from a place of its own. */
  private static Reading ofCars(int row) {
    int car = row % 2_000;
    return new Reading(
        "car-" + car, 1_000_000 + 2L * row, car % 50 * 900, car / 50 * 900 + row % 7, 1);
  }

  @Test
  void oneSensorsRowsAreFoundAmongFewOthersInASegmentAndInASlab() {
    var chosen = SensorSet.of(List.of("car-77"));
    var segment = PeriodTest.rig(256, Feed.Kind.TRAFFIC, 1);
    List<Reading> all = IntStream.range(0, ROWS).mapToObj(UsualSizesTest::ofCars).toList();
    segment.add(all);
    Run run = PeriodTest.rewrite(segment, Box.ALL, 2, 256);
    SlabVersion slab =
        SlabRig.joined(
            all.stream()
                .map(one ->
                    new SlabRig.Row(
                        one.sensor(),
                        SlabRig.START + one.time() - 1_000_000,
                        one.lon(),
                        one.lat(),
                        1,
                        0))
                .toList(),
            14,
            9);
    for (Supplier<Iterator<Rows>> scan :
        List.<Supplier<Iterator<Rows>>>of(
            () -> Stream.generate(cursorOf(segment, chosen)).takeWhile(Objects::nonNull).iterator(),
            () -> new ScannedRows(slab.columns(Box.ALL).of(chosen)))) {
      long[] decodedAndFound = {0, 0};
      Work.counting(
          (work, units) -> decodedAndFound[0] += work == Work.SENSOR_DECODED ? units : 0,
          () -> scan.get().forEachRemaining(rows -> decodedAndFound[1] += rows.size()));
      assertEquals(80, decodedAndFound[1]);
      assertTrue(decodedAndFound[0] > 0 && decodedAndFound[0] < run.rows() / 8);
    }
  }

  private static Supplier<Rows> cursorOf(Rig rig, SensorSet chosen) {
    var cursor = rig.store.current().scan(Box.ALL, Selection.ALL.ofSensors(chosen));
    return () -> cursor.next(1_000);
  }
}
