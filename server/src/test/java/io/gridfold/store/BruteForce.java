package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Scan;
import io.gridfold.reading.Selection;
import io.gridfold.reading.SensorSet;
import io.gridfold.reading.Totals;
import io.gridfold.region.Geometry;
import io.gridfold.region.RandomRegions;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Compares a version with a plain list of the readings that it should hold. */
final class BruteForce {
  private record Answer(long count, BigInteger sum, long min, long max) {
    Answer plus(Answer other) {
      return new Answer(
          count + other.count,
          sum.add(other.sum),
          Math.min(min, other.min),
          Math.max(max, other.max));
    }
  }

  private BruteForce() {}

  /** Asks questions whose edges fall on and beside readings, within a box. */
  static void verify(TileVersion version, Collection<Reading> held, Box within, Random random) {
    List<Reading> readings = List.copyOf(held);
    verifyScan(version, readings, within, Selection.ALL, random);
    if (!readings.isEmpty()) {
      Box box = buckets(readings, 1, 1, random).bounds().intersect(within);
      verifyScan(version, readings, box, Selection.ALL, random);
    }
    verifyTotals(version, readings, within, random);
  }

  static void verifyTotals(
      TileVersion version, Collection<Reading> held, Box within, Random random) {
    List<Reading> readings = List.copyOf(held);
    verifyBuckets(version, readings, within, Buckets.of(Box.ALL));
    for (int i = 0; i < 6 && !readings.isEmpty(); i++) {
      Box clip = i % 3 == 0 ? buckets(readings, 1, 1, random).bounds().intersect(within) : within;
      Buckets buckets =
          buckets(readings, i == 4 ? 12 : i == 5 ? 2 : 1, i == 2 ? 40 : i == 5 ? 3 : 1, random);
      verifyBuckets(version, readings, clip, buckets);
      // The same place again, as a dashboard asks, over all of time.
      verifyBuckets(version, readings, clip, Buckets.of(buckets.bounds().during(0, Box.FOREVER)));
      verifyBuckets(version, readings, clip, buckets);
    }
    if (!readings.isEmpty()) {
      // So many buckets that a leaf is unpacked row by row.
      verifyBuckets(version, readings, within, buckets(readings, 3, 200, random));
    }
  }

  /** Asks for regions and ranges of values, often enough for totals to be remembered. */
  static void verifySelections(TileVersion version, Collection<Reading> held, Random random) {
    List<Reading> readings = List.copyOf(held);
    for (int i = 0; i < 4; i++) {
      Selection selection = selection(readings, i == 3 ? 4 : i % 2 + i / 2, random);
      Box clip = random.nextInt(3) == 0 ? buckets(readings, 1, 1, random).bounds() : Box.ALL;
      if (selection.places() == 1) {
        verifyScan(version, readings, clip, selection, random);
      }
      Box place = i == 0 ? buckets(readings, 1, 1, random).bounds() : selection.bounds();
      for (int spans : new int[] {1, 3, 1, 200}) {
        Buckets around = Buckets.of(place);
        var series =
            new Buckets(
                around.lonEdgesE7(),
                around.latEdgesE7(),
                edges(readings, Reading::time, spans, random));
        verifyBuckets(version, readings, clip, series.selecting(selection));
      }
      // The same place with other values, and the same values in other places.
      Buckets always = Buckets.of(place.during(0, Box.FOREVER));
      Selection others = selection(readings, 0, random).in(selection.regions());
      verifyBuckets(version, readings, clip, always.selecting(selection));
      verifyBuckets(version, readings, clip, always.selecting(others));
      Buckets grid = buckets(readings, i == 0 ? 20 : 2, 1, random);
      verifyBuckets(version, readings, clip, grid.selecting(selection.in(List.of())));
    }
  }

  /** A box, a series and grids of few squares and of many, with ranges of values and without. */
  static void verifyGrids(TileVersion version, List<Reading> held, Random random) {
    Selection values = selection(held, 0, random);
    Box clip = random.nextInt(3) == 0 ? buckets(held, 1, 1, random).bounds() : Box.ALL;
    Buckets always = Buckets.of(Box.ALL);
    verifyBuckets(version, held, Box.ALL, always.selecting(values));
    // Each shares one end with that range, whose totals it must not be given.
    for (Selection half :
        List.of(
            new Selection(List.of(), values.minE6(), values.minE6() + 1),
            new Selection(List.of(), Long.MIN_VALUE, values.maxE6()))) {
      verifyBuckets(version, held, Box.ALL, always.selecting(half));
    }
    verifyBuckets(version, held, clip, buckets(held, 1, 1, random).selecting(values));
    verifyBuckets(version, held, clip, buckets(held, 1, 70, random).selecting(values));
    Buckets grid = buckets(held, List.of(3, 20, 300).get(random.nextInt(3)), 1, random);
    verifyBuckets(version, held, clip, random.nextBoolean() ? grid : grid.selecting(values));
  }

  /** Regions, now and then with a range of values. */
  static void verifyRegions(TileVersion version, List<Reading> held, int regions, Random random) {
    Selection drawn = selection(held, regions, random);
    Selection selection = random.nextBoolean() ? drawn : Selection.ALL.in(drawn.regions());
    Buckets near = Buckets.of(selection.bounds());
    long[] times =
        edges(held, Reading::time, random.nextBoolean() ? 1 : random.nextInt(2, 70), random);
    Box clip = random.nextInt(3) == 0 ? buckets(held, 1, 1, random).bounds() : Box.ALL;
    var buckets = new Buckets(near.lonEdgesE7(), near.latEdgesE7(), times, selection);
    // The third time, one window's totals are recalled.
    for (int before = random.nextInt(4); before > 0; before--) {
      version.aggregate(clip, buckets, new Totals(buckets.count()));
    }
    verifyBuckets(version, held, clip, buckets);
  }

  static Selection selection(List<Reading> all, int regions, Random random) {
    var draws =
        new RandomRegions(
            random,
            () -> {
              Reading corner = all.get(random.nextInt(all.size()));
              return new long[] {corner.lon(), corner.lat()};
            });
    long one = all.get(random.nextInt(all.size())).value() + random.nextInt(-1, 2);
    long other = all.get(random.nextInt(all.size())).value() + random.nextInt(-1, 2);
    return new Selection(
        Stream.generate(draws::next).limit(regions).toList(),
        regions > 0 && random.nextBoolean() ? Long.MIN_VALUE : Math.min(one, other),
        random.nextBoolean() ? Long.MAX_VALUE : Math.max(one, other));
  }

  private static boolean selects(Selection selection, int place, Reading reading) {
    return reading.value() >= selection.minE6()
        && reading.value() <= selection.maxE6()
        && (selection.regions().isEmpty()
            || Geometry.holds(selection.regions().get(place), reading.lon(), reading.lat()));
  }

  private static void verifyScan(
      TileVersion version, List<Reading> all, Box box, Selection selection, Random random) {
    verifyScan(version, all, box, Scan.of(selection), random);
    var own = new Random(box.hashCode());
    for (int most : new int[] {1, 30}) {
      var ids = new ArrayList<>(List.of("nobody"));
      for (int i = own.nextInt(most); i >= 0 && !all.isEmpty(); i--) {
        ids.add(all.get(own.nextInt(all.size())).sensor());
      }
      Selection chosen = selection.ofSensors(SensorSet.of(ids));
      List<Reading> theirs = all.stream().filter(one -> ids.contains(one.sensor())).toList();
      verifyScan(version, theirs, box, Scan.of(chosen), own);
      Buckets buckets = all.isEmpty() || most == 1 ? Buckets.of(Box.ALL) : buckets(all, 2, 3, own);
      verifyBuckets(version, theirs, box, buckets.selecting(chosen));
    }
    assertEquals(
        all.stream().filter(reading -> reading.in(box)).count(), version.count(box, Cuts.EVER));
  }

  private static void verifyScan(
      TileVersion version, List<Reading> all, Box box, Scan scan, Random random) {
    var found = new ArrayList<Reading>();
    TileVersion.Cursor cursor = version.scan(box, scan);
    for (Rows page = cursor.next(3); page != null; page = cursor.next(random.nextInt(1, 900))) {
      for (int row = 0; row < page.size(); row++) {
        found.add(Reading.of(page, row));
      }
    }
    List<Reading> expected =
        all.stream()
            .filter(reading -> reading.in(box) && selects(scan.selection(), 0, reading))
            .toList();
    assertEquals(expected.size(), found.size());
    assertEquals(new HashSet<>(expected), new HashSet<>(found));
  }

  static void verifyBuckets(TileVersion version, List<Reading> all, Box clip, Buckets buckets) {
    var totals = new Totals(buckets.count());
    version.aggregate(clip, buckets, totals);
    verifyAnswer(totals, all, clip, buckets);
  }

  static void verifyAnswer(Totals totals, List<Reading> all, Box clip, Buckets buckets) {
    Map<Integer, Answer> expected = new TreeMap<>();
    long[] lons = Arrays.stream(buckets.lonEdgesE7()).asLongStream().toArray();
    long[] lats = Arrays.stream(buckets.latEdgesE7()).asLongStream().toArray();
    Selection selection = buckets.selection() == null ? Selection.ALL : buckets.selection();
    for (Reading each : all) {
      for (int place = 0; place < selection.places(); place++) {
        if (each.in(clip) && each.in(buckets.bounds()) && selects(selection, place, each)) {
          int span = place * buckets.spans() + interval(buckets.timeEdgesMillis(), each.time());
          expected.merge(
              buckets.index(interval(lons, each.lon()), interval(lats, each.lat()), span),
              new Answer(1, BigInteger.valueOf(each.value()), each.value(), each.value()),
              Answer::plus);
        }
      }
    }
    Map<Integer, Answer> found = new TreeMap<>();
    for (int i = 0; i < totals.buckets(); i++) {
      if (totals.count(i) > 0) {
        found.put(
            i, new Answer(totals.count(i), totals.sumE6(i), totals.minE6(i), totals.maxE6(i)));
      }
    }
    assertEquals(expected, found);
  }

  private static int interval(long[] edges, long number) {
    int interval = 0;
    while (edges[interval + 1] <= number) {
      interval++;
    }
    return interval;
  }

  static Buckets buckets(List<Reading> all, int side, int spans, Random random) {
    return new Buckets(
        Arrays.stream(edges(all, Reading::lon, side, random)).mapToInt(Math::toIntExact).toArray(),
        Arrays.stream(edges(all, Reading::lat, side, random)).mapToInt(Math::toIntExact).toArray(),
        edges(all, Reading::time, spans, random));
  }

  private static long[] edges(
      List<Reading> all, ToLongFunction<Reading> field, int intervals, Random random) {
    long[] edges = new long[intervals + 1];
    Arrays.setAll(edges, _ -> field.applyAsLong(all.get(random.nextInt(all.size()))));
    Arrays.sort(edges);
    edges[0] -= random.nextInt(4) == 0 ? 100_000_000 : 0;
    edges[intervals] += random.nextInt(4) == 0 ? 100_000_000 : random.nextInt(2);
    return edges;
  }
}
