package io.gridfold.bench.workload;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DrawTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final List<Workload> DRAWS =
      LongStream.range(0, 2_000).mapToObj(Workload::drawn).toList();

  private static void assertFills(double least, double most, ToDoubleFunction<Workload> trait) {
    var drawn = DRAWS.stream().mapToDouble(trait).summaryStatistics();
    double slack = (most - least) / 50;
    assertTrue(drawn.getMin() >= least && drawn.getMin() < least + slack, drawn.toString());
    assertTrue(drawn.getMax() <= most && drawn.getMax() > most - slack, drawn.toString());
  }

  private static <T> double share(List<T> all, Predicate<T> test) {
    return (double) all.stream().filter(test).count() / all.size();
  }

  private static World world(Values values, long delayMillis, double lateShare) {
    return new World(new World.Settings(7, 40, values, delayMillis, lateShare, 60_000, 0, false));
  }

  private static List<Query> queries(World world, QueryMix.Settings settings) {
    var mix = new QueryMix(world, settings, NOW);
    var random = new Random(1);
    return Stream.generate(() -> mix.next(NOW, random)).limit(100_000).toList();
  }

  private static double height(Box box) {
    return (box.northE7() - box.southE7()) / Box.LAT_E7_PER_METRE;
  }

  private static double width(Box box) {
    return (box.eastE7() - box.westE7()) / Box.lonE7PerMetre((box.northE7() + box.southE7()) / 2);
  }

  @Test
  void drawsFillTheirRangesAndFollowFromTheSeed() {
    assertEquals(DRAWS.get(5), Workload.drawn(5));
    assertFills(0, 6, draw -> draw.world().values().decimals());
    assertFills(0, 1, draw -> draw.world().values().rising() ? 1 : 0);
    assertFills(0, 15_000, draw -> draw.world().delayMillis());
    assertFills(1, 5, draw -> draw.queries().shapes().sideFactor());
    assertFills(1, 4, draw -> draw.queries().shapes().mostAspect());
    assertFills(0.3, 0.8, draw -> draw.queries().savedShare());
    assertFills(0.05, 0.2, draw -> draw.queries().seriesShare());
    assertFills(60_000, 900_000, draw -> draw.queries().windows().shortestMillis());
    assertFills(60_000, 900_000, draw -> draw.queries().windows().longestMillis());
    assertFills(0, 0.1, draw -> draw.queries().windows().pastShare());
    assertFills(0, 0.01, draw -> draw.queries().heatMapShare());
    assertFills(0, 1, draw -> draw.sharesCores() ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 6})
  void valuesUseAllTheirDecimalsAndNoMore(int decimals) {
    for (boolean rising : List.of(false, true)) {
      var values = new Values(decimals, rising);
      World world = world(values, 0, 0);
      List<Integer> all =
          IntStream.range(0, 20_000)
              .mapToObj(car -> new Car(world, car).at(NOW).valueE6())
              .toList();
      assertEquals(1, share(all, value -> value >= 0 && value % values.unitE6() == 0));
      assertTrue(share(all, value -> value % (10 * values.unitE6()) != 0) > 0.7);
    }
  }

  @Test
  void risingValuesRiseWithTimeAndPlace() {
    var values = new Values(6, true);
    int first = values.valueE6(0, NOW, 0, 0, 1);
    assertEquals(first + 1_000_000, values.valueE6(0, NOW + 60_000, 0, 0, 1));
    assertEquals(first + 3_000_000, values.valueE6(0, NOW, 1_000, 2_000, 1));
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 7_000, 15_000})
  void delayedReadingsSpreadOverTheDelayAndNeverCoincide(long delayMillis) {
    var fleet = new Fleet(0, 10, 5_000, NOW);
    World world = world(Values.SPEEDS, delayMillis, 0);
    var delays =
        LongStream.range(0, 100_000)
            .map(slot -> fleet.dueMillis(slot) - fleet.reading(world, slot).timeMillis())
            .summaryStatistics();
    assertTrue(delays.getMin() >= 0 && delays.getMax() <= delayMillis, delays.toString());
    assertEquals(delayMillis / 2.0, delays.getAverage(), delayMillis / 50.0);

    World later = world(Values.SPEEDS, delayMillis, 0.5);
    assertEquals(
        500_000,
        LongStream.range(0, 500_000)
            .mapToObj(slot -> fleet.reading(later, slot))
            .distinct()
            .count());
  }

  @Test
  void queriesTakeTheDrawnShapesAndWindows() {
    var settings =
        new QueryMix.Settings(
            List.of(1.0, 0.0, 0.0, 0.0),
            new Shapes(3, 4, 0.1),
            new Windows(120_000, 300_000, 0.1, 600_000),
            0,
            0.2,
            0.01);
    List<Query> all = queries(world(Values.SPEEDS, 0, 0), settings);
    assertEquals(0.01, share(all, Query::heatMap), 0.001);
    assertEquals(0.1, share(all, query -> query.endsAgoMillis() > 0), 0.005);
    assertEquals(
        List.of(120_000L, 180_000L, 240_000L, 300_000L),
        all.stream().map(Query::windowMillis).distinct().sorted().toList());
    List<Box> boxes = all.stream().filter(query -> !query.heatMap()).map(Query::box).toList();
    assertEquals(0.1, share(boxes, box -> width(box) < 100), 0.005);
    assertEquals(0.9, share(boxes, box -> Math.sqrt(width(box) * height(box)) > 899), 0.005);
    assertEquals(0.5, share(boxes, box -> width(box) > 2 * height(box)), 0.01);
    assertEquals(0, share(boxes, box -> width(box) > 4.05 * height(box)));
  }

  @Test
  void aLastingCrowdHoldsAThirdOfThePastAndHalfOfTheQueries() {
    Workload kestrel = Workload.kestrel(7);
    var world = new World(kestrel.world().withCrowd());
    Box district = world.largestCity().around(8_000, 0, 2_000);
    List<Reading> anHourAgo =
        IntStream.range(0, 30_000)
            .mapToObj(car -> new Car(world, car).at(NOW - 3_600_000))
            .toList();
    assertEquals(0.33, share(anHourAgo, car -> district.contains(car.latE7(), car.lonE7())), 0.02);
    List<Query> all = queries(world, kestrel.queries());
    assertEquals(0.5, share(all, query -> !query.saved() && query.box().overlaps(district)), 0.02);
  }
}
