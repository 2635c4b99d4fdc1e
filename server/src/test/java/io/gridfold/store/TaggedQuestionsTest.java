package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.breakdown.PlaceTallies;
import io.gridfold.breakdown.SensorRows;
import io.gridfold.breakdown.TileTallies;
import io.gridfold.breakdown.WindowTallies;
import io.gridfold.reading.Box;
import io.gridfold.reading.Breakdown;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Fold;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.reading.Where;
import io.gridfold.region.Geometry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Filters by tags, breakdowns and folds equal a scan, wherever the rows are held. */
class TaggedQuestionsTest {
  private static final int HOUR = 1_000;

  private final Map<Reading, Integer> tags = new LinkedHashMap<>();
  private Rig rig;
  private Random random;

  @Property(tries = 10)
  void inTailsHeadsSlabsTheirFilesSegmentsAndOldHours(
      @ForAll long seed, @ForAll @IntRange(max = 16) int bits, @ForAll boolean slabs) {
    int hotBytes = slabs ? 1 << 26 : 0;
    rig =
        new Rig(
            new StoreSettings(16, 64, 16, 400, 1_024, HOUR, hotBytes, hotBytes),
            Feed.Kind.TRAFFIC,
            seed);
    random = new Random(seed);
    tags.clear();
    for (int now = HOUR + 5; now <= 3 * HOUR; now += 5) {
      add(now, now < 1.3 * HOUR ? 0 : bits);
      if (now % 200 == 0) {
        ask();
      }
      rig.store.foldTail();
      rig.settle();
      if (random.nextInt(6) == 0) {
        rig.checkpoint();
      }
    }
    assertEquals(slabs, ((Version) rig.store.current()).hot().rows() > tags.size() / 3);
    rig.checkpoint();
    rig.restart();
    rig.store = rig.stores.open("tile", rig.damage::add);
    ask();
    rig.checkpoint();
    rig.checkpoint();
    ((NodeStores) rig.stores).noteRows(tags.size(), 9 * HOUR);
    for (int cut = 0; cut < 4; cut++) {
      add(9 * HOUR + cut, bits);
      rig.checkpoint();
    }
    assertTrue(rig.counters.get("gridfold_regroupings_total") > 0);
    ask();
  }

  private void add(int now, int bits) {
    var rows = new RowsBuilder(0);
    for (int row = 0; row < 30; row++) {
      int time = row % 10 == 0 && now <= 3 * HOUR ? random.nextInt(HOUR, now) : now - 1;
      var one =
          new Reading(
              "car-" + random.nextInt(400),
              time,
              random.nextInt(1 << 20),
              random.nextInt(1 << 20),
              random.nextInt(-9, 30));
      int code = random.nextInt(1 << bits);
      rows.add(one.sensor(), one.time(), one.lat(), one.lon(), one.value()).tagLast(code);
      tags.putIfAbsent(one, code);
    }
    rig.store.add(++rig.cut, List.of(rows.build()));
  }

  private Where where() {
    return new Where(edges(512), edges(random.nextBoolean() ? 4 : 128));
  }

  private List<Integer> edges(int numbers) {
    return random.ints(random.nextInt(4), 0, numbers).sorted().distinct().boxed().toList();
  }

  private void ask() {
    List<Reading> all = List.copyOf(tags.keySet());
    for (int regions = 0; regions < 4; regions++) {
      Selection drawn = BruteForce.selection(all, regions, random);
      Buckets place =
          regions == 0 ? BruteForce.buckets(all, 1, 1, random) : Buckets.of(drawn.bounds());
      long[] times =
          BruteForce.buckets(all, 1, random.nextBoolean() ? 1 : 70, random).timeEdgesMillis();
      // The same place with other tags must not be given what was remembered.
      for (int other = 0; other < 3; other++) {
        Selection some =
            drawn
                .tagged(other == 0 || regions == 0 ? where() : Where.ALL)
                .in(drawn.regions(), Stream.generate(this::where).limit(regions).toList());
        var series = new Buckets(place.lonEdgesE7(), place.latEdgesE7(), times, some);
        for (int again = 0; again < 3; again++) {
          var _ = rig.store.current().packed(Box.ALL, series);
        }
        verify(series);
        verify(series.during(HOUR + other * HOUR / 2, HOUR + (other + 2) * HOUR / 2));
        var fold =
            new Fold(
                List.of(3, 50, 1_000).get(other), 7, new long[] {2 * HOUR + 1}, new int[] {0, -20});
        long[] ends = {times[0], times[times.length - 1]};
        verify(
            new Buckets(
                    place.lonEdgesE7(),
                    place.latEdgesE7(),
                    Arrays.stream(ends).map(end -> Math.clamp(end, 0L, 10L * HOUR)).toArray(),
                    some)
                .with(fold, null));
      }
    }
  }

  private static boolean passes(Where where, int code) {
    return where.angleEdges().stream().filter(edge -> edge <= code % 512).count() % 2 == 0
        && where.combinationEdges().stream().filter(edge -> edge <= code / 512).count() % 2 == 0;
  }

  private Map<Integer, List<Reading>> scan(Buckets buckets) {
    Selection some = buckets.selection();
    var found = new HashMap<Integer, List<Reading>>();
    Box box = buckets.bounds();
    tags.forEach((one, code) -> {
      if (!one.in(box)
          || one.value() < some.minE6()
          || one.value() > some.maxE6()
          || !passes(some.where(), code)) {
        return;
      }
      int span =
          buckets.fold() != null
              ? buckets.fold().slotAt(one.time())
              : (int)
                      Arrays.stream(buckets.timeEdgesMillis())
                          .filter(edge -> edge <= one.time())
                          .count()
                  - 1;
      for (int place = 0; place < some.places(); place++) {
        if (some.regions().isEmpty()
            || (passes(some.wheresOfRegions().get(place), code)
                && Geometry.holds(some.regions().get(place), one.lon(), one.lat()))) {
          found.computeIfAbsent(place * buckets.spans() + span, _ -> new ArrayList<>()).add(one);
        }
      }
    });
    return found;
  }

  private void verify(Buckets buckets) {
    var plain = new Totals(buckets.count());
    plain.addPacked(rig.store.current().packed(Box.ALL, buckets));
    var breakdown =
        new Breakdown(
            true,
            random.nextBoolean(),
            new long[] {0, 2 * HOUR, 2 * HOUR, Box.FOREVER},
            random.nextInt(5) == 0 ? 100 : 1 << 20);
    var tile =
        new TileTallies(
            rig.store.current().packed(Box.ALL, buckets.with(buckets.fold(), breakdown)));
    var beside = new Totals(buckets.count());
    tile.addTotalsTo(beside);
    Map<Integer, List<Reading>> expected = scan(buckets);
    if (buckets.count() == 1) {
      verifyLasts(buckets, expected.getOrDefault(0, List.of()));
    }
    verifyMiddles(buckets, expected);
    for (int bucket = 0; bucket < buckets.count(); bucket++) {
      List<Reading> own = expected.getOrDefault(bucket, List.of());
      long[] values = own.stream().mapToLong(Reading::value).sorted().toArray();
      for (Totals totals : List.of(plain, beside)) {
        assertEquals(values.length, totals.count(bucket));
        assertEquals(Arrays.stream(values).sum(), totals.sumE6(bucket).longValueExact());
      }
      if (tile.wereDropped()) {
        assertEquals(100, breakdown.mostWords());
      } else if (values.length > 0) {
        var window = new WindowTallies(new PlaceTallies(List.of(tile)), bucket, bucket + 1);
        assertArrayEquals(
            values,
            LongStream.rangeClosed(1, values.length).map(window.distribution()::at).toArray());
        if (breakdown.bySensor()) {
          verifySensors(own, window.middleSensor());
        }
      }
    }
  }

  /** As two tiles, each of which settles the buckets that lie in it. */
  private void verifyMiddles(Buckets buckets, Map<Integer, List<Reading>> expected) {
    var middles =
        buckets.with(
            buckets.fold(),
            new Breakdown(false, true, false, true, new long[] {0, Box.FOREVER}, 1 << 20));
    int line = random.nextInt(1 << 20);
    int instant = random.nextInt(HOUR, 3 * HOUR);
    Box all = Box.ALL;
    List<Box> clips =
        random.nextBoolean()
            ? List.of(all.during(0, instant), all.during(instant, Box.FOREVER))
            : List.of(
                new Box(all.lonFromE7(), line, all.latFromE7(), all.latUntilE7(), 0, Box.FOREVER),
                new Box(line, all.lonUntilE7(), all.latFromE7(), all.latUntilE7(), 0, Box.FOREVER));
    var tiles =
        new PlaceTallies(
            clips.stream()
                .map(clip -> new TileTallies(rig.store.current().packed(clip, middles)))
                .toList());
    expected.forEach((bucket, own) ->
        verifySensors(own, new WindowTallies(tiles, bucket, bucket + 1).middleSensor()));
  }

  /** In strips, whose rows the gateway must join as it does tiles'. */
  private void verifyLasts(Buckets buckets, List<Reading> own) {
    var all =
        new SensorRows(
            buckets
                .with(buckets.fold(), Breakdown.ofLasts(new long[] {0, Box.FOREVER}))
                .strips(3)
                .stream()
                .map(strip -> new TileTallies(rig.store.current().packed(Box.ALL, strip)))
                .toList());
    var bySensor = new HashMap<>(own.stream().collect(Collectors.groupingBy(Reading::sensor)));
    for (SensorRows.Row row :
        all.first(all.lastIn(List.of(Box.ALL)), SensorRows.Order.TIME, true, 1 << 30)) {
      List<Reading> its = bySensor.remove(row.sensor());
      Reading last =
          Collections.max(
              its,
              Comparator.comparingLong(Reading::time)
                  .thenComparingInt(Reading::lat)
                  .thenComparingInt(Reading::lon)
                  .thenComparingLong(Reading::value));
      assertEquals(
          last,
          new Reading(row.sensor(), row.timeMillis(), row.latE7(), row.lonE7(), row.valueE6()));
      assertEquals(tags.get(last), row.tags());
      var values = its.stream().mapToLong(Reading::value).summaryStatistics();
      Totals totals = row.totals();
      assertEquals(
          List.of(values.getCount(), values.getSum(), values.getMin(), values.getMax()),
          List.of(
              totals.count(0), totals.sumE6(0).longValueExact(), totals.minE6(0), totals.maxE6(0)));
    }
    assertEquals(Map.of(), bySensor);
  }

  private static void verifySensors(List<Reading> own, WindowTallies.MiddleSensor middle) {
    List<Double> averages =
        own.stream()
            .collect(
                Collectors.groupingBy(Reading::sensor, Collectors.averagingLong(Reading::value)))
            .values()
            .stream()
            .sorted()
            .toList();
    assertEquals(averages.size(), middle.sensors());
    assertEquals(
        averages.get((averages.size() - 1) / 2), middle.sumE6().doubleValue() / middle.count());
  }
}
