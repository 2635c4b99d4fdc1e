package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Totals;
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
    verifyScan(version, readings, within, random);
    if (!readings.isEmpty()) {
      verifyScan(
          version, readings, buckets(readings, 1, 1, random).bounds().intersect(within), random);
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

  private static void verifyScan(TileVersion version, List<Reading> all, Box box, Random random) {
    var found = new ArrayList<Reading>();
    TileVersion.Cursor cursor = version.scan(box);
    for (Rows page = cursor.next(3); page != null; page = cursor.next(random.nextInt(1, 900))) {
      for (int row = 0; row < page.size(); row++) {
        found.add(Reading.of(page, row));
      }
    }
    List<Reading> expected = all.stream().filter(reading -> reading.in(box)).toList();
    assertEquals(expected.size(), found.size());
    assertEquals(new HashSet<>(expected), new HashSet<>(found));
  }

  private static void verifyBuckets(
      TileVersion version, List<Reading> all, Box clip, Buckets buckets) {
    Map<Integer, Answer> expected = new TreeMap<>();
    long[] lons = Arrays.stream(buckets.lonEdgesE7()).asLongStream().toArray();
    long[] lats = Arrays.stream(buckets.latEdgesE7()).asLongStream().toArray();
    for (Reading each : all) {
      if (each.in(clip) && each.in(buckets.bounds())) {
        int span = interval(buckets.timeEdgesMillis(), each.time());
        expected.merge(
            buckets.index(interval(lons, each.lon()), interval(lats, each.lat()), span),
            new Answer(1, BigInteger.valueOf(each.value()), each.value(), each.value()),
            Answer::plus);
      }
    }
    var totals = new Totals(buckets.count());
    version.aggregate(clip, buckets, totals);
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

  private static Buckets buckets(List<Reading> all, int side, int spans, Random random) {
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
