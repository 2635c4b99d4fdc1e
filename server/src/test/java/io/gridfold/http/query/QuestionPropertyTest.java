package io.gridfold.http.query;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.http.MemoryService;
import io.gridfold.http.TestNode;
import io.gridfold.http.text.Area;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.Parameters;
import io.gridfold.http.text.SlidingWindow;
import io.gridfold.http.text.TimeRange;
import io.gridfold.http.text.TimeSpan;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;

/** Compares the arithmetic of boxes, grids, series and averages with their plain definitions. */
class QuestionPropertyTest {
  private static final long TURN = 3_600_000_000L;
  private static final long[] ALWAYS = {0, Box.FOREVER};

  @Property
  void aSeriesEqualsItsWindowsOneByOne(
      @ForAll @IntRange(min = -20, max = 50) int from,
      @ForAll @IntRange(max = 80) int length,
      @ForAll @IntRange(min = 1, max = 90) int window,
      @ForAll @IntRange(min = 1, max = 30) int step,
      @ForAll long seed) {
    var random = new SplittableRandom(seed);
    List<MemoryService.Reading> readings =
        Stream.generate(() ->
                new MemoryService.Reading("s", random.nextInt(130), 0, 0, random.nextLong(-99, 99)))
            .limit(60)
            .toList();
    long to = (long) from + length;
    var expected = new ArrayList<TimeRange>();
    for (long start = from;
        start < to && (expected.isEmpty() || expected.getLast().toMillis() < to);
        start += step) {
      expected.add(new TimeRange(start, Math.min(start + window, to)));
    }
    Windows windows =
        Windows.series(
            new TimeRange(from, to),
            new SlidingWindow(new TimeSpan(window, null), new TimeSpan(step, null)));
    assertEquals(expected, windows.ranges());

    long[] edges = windows.edges();
    Totals totals =
        windows.combine(
            edges, MemoryService.scan(readings, Area.EVERYWHERE.during(edges).getFirst()));
    for (int k = 0; k < expected.size(); k++) {
      Totals alone =
          MemoryService.scan(
              readings,
              Buckets.of(Box.ALL.during(expected.get(k).fromMillis(), expected.get(k).toMillis())));
      assertEquals(figures(alone, 0), figures(totals, k));
    }
  }

  private static List<Object> figures(Totals totals, int bucket) {
    return List.of(
        totals.count(bucket), totals.sumE6(bucket), totals.minE6(bucket), totals.maxE6(bucket));
  }

  @Provide
  Arbitrary<Long> longitudes() {
    return Arbitraries.longs()
        .between(-12, 12)
        .flatMap(n -> Arbitraries.longs().between(-3, 3).map(off -> n * TURN / 8 + off));
  }

  @Property(tries = 50_000)
  void eachReadingInABoxIsInTheOneRightCell(
      @ForAll("longitudes") long west,
      @ForAll("longitudes") long east,
      @ForAll("longitudes") long anyLon,
      @ForAll @IntRange(min = 1, max = 9) int columns,
      @ForAll @IntRange(min = -1, max = 8) int lat) {
    long lon = wrap(anyLon);
    long start = wrap(west);
    long width =
        east - west >= TURN ? east - west : wrap(east) - start + (wrap(east) < start ? TURN : 0);
    long along = lon - start + (lon < start ? TURN : 0);
    var expected = new ArrayList<Long>();
    // Longitudes are stored as sent, so a box that ends at 180 does not hold -180.
    boolean crosses = east - west >= TURN || wrap(east) < start;
    if ((crosses || lon >= start) && along <= width && lat >= 0 && lat <= 7) {
      long column = along == width ? columns - 1 : along * columns / width;
      expected.add((long) Math.min(lat * 3 / 7, 2) * columns + column);
    }
    String bbox = west + "e-7,0," + east + "e-7,7e-7";
    if (west > east && west - east < TURN / 12) {
      assertThrows(HttpError.class, () -> Area.parse(bbox));
      return;
    }
    Area area = Area.parse(bbox);
    var found = new ArrayList<Long>();
    for (Buckets part : area.divide(columns, 3, ALWAYS)) {
      Totals cells =
          MemoryService.scan(List.of(new MemoryService.Reading("s", 1, lat, (int) lon, 1)), part);
      LongStream.range(0, cells.buckets())
          .filter(cell -> cells.count((int) cell) > 0)
          .forEach(found::add);
    }
    assertEquals(expected, found);
  }

  private static long wrap(long lon) {
    return Math.abs(lon) <= TURN / 2 ? lon : wrap(lon - Long.signum(lon) * TURN);
  }

  @Property(tries = 3000)
  void noDoubleIsNearerToTheAverage(
      @ForAll long meanE6,
      @ForAll @IntRange(max = 62) int shift,
      @ForAll @LongRange(min = 1, max = 1L << 44) long count,
      @ForAll int rest) {
    BigInteger sumE6 =
        BigInteger.valueOf(meanE6 >> shift)
            .multiply(BigInteger.valueOf(count))
            .add(BigInteger.valueOf(rest));
    Function<Double, BigDecimal> error =
        avg ->
            new BigDecimal(avg)
                .multiply(BigDecimal.valueOf(count))
                .subtract(new BigDecimal(sumE6, 6))
                .abs();
    double avg = Figures.average(sumE6, count);
    assertTrue(error.apply(avg).compareTo(error.apply(Math.nextUp(avg))) <= 0);
    assertTrue(error.apply(avg).compareTo(error.apply(Math.nextDown(avg))) <= 0);
  }

  @Provide
  Arbitrary<String> texts() {
    Arbitrary<String> piece =
        Arbitraries.oneOf(
            Arbitraries.of(
                "now",
                "now-",
                "/",
                "/d",
                "ms",
                "s",
                "d",
                "-",
                "+",
                " ",
                ",",
                ".",
                "e",
                "0",
                "1",
                "180",
                "90",
                "999999999999999999",
                "253402300799999",
                "2027-01-05T08:00:00",
                "9999-12-31T23:59:59",
                "Z",
                "1,2,"),
            Arbitraries.strings().all().ofMaxLength(2));
    return piece.list().ofMaxSize(4).map(pieces -> String.join("", pieces));
  }

  @Property(tries = 20_000)
  void anyQueryIsUnderstoodOrRefused(
      @ForAll @Size(max = 5)
          Map<@IntRange(max = 4) Integer, @net.jqwik.api.From("texts") String> given) {
    var values = new HashMap<String, String>();
    given.forEach((key, text) -> values.put(AggregateQuery.PARAMETERS.get(key), text));
    try {
      var parameters = new Parameters("d", values);
      long[] edges = Windows.parse(parameters, TestNode.NOW.toEpochMilli()).edges();
      assertArrayEquals(LongStream.of(edges).sorted().toArray(), edges);
      assertTrue(edges[0] >= 0);
      for (Buckets part : Area.parse(values.get("bbox")).during(edges)) {
        assertTrue(Box.ALL.contains(part.bounds()));
      }
    } catch (HttpError e) {
      assertEquals(400, e.code.status);
    }
  }
}
