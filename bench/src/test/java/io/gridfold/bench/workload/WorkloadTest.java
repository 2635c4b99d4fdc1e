package io.gridfold.bench.workload;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.bench.workload.Query.Size;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final World.Settings KESTREL = Workload.kestrel(7).world();

  private static List<Reading> readings(World world, Fleet fleet, long slots) {
    return LongStream.range(0, slots).mapToObj(slot -> fleet.reading(world, slot)).toList();
  }

  private static <T> double share(List<T> all, Predicate<T> test) {
    return (double) all.stream().filter(test).count() / all.size();
  }

  @Test
  void readingsFollowFromTheSeedAlone() {
    var fleet = new Fleet(0, 100, 5_000, NOW);
    List<Reading> first = readings(new World(KESTREL), fleet, 1_000);
    assertEquals(first, readings(new World(KESTREL), fleet, 1_000));
    var other = new World(Workload.kestrel(8).world());
    assertNotEquals(first, readings(other, fleet, 1_000));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 64, 65, 1_000, 50_001})
  void everyCarReportsOnceInATickAndTheOracleFindsItsSlot(int cars) {
    var world = new World(KESTREL);
    var fleet = new Fleet(17, cars, 5_000, NOW);
    long sent = 2L * cars + cars / 2;
    var slots = new HashSet<Long>();
    for (int index = 0; index < cars; index++) {
      for (long tick = 0; tick < fleet.ticksWithin(sent, index); tick++) {
        long slot = fleet.slot(tick, index);
        assertTrue(slot / cars == tick && slot < sent && slots.add(slot));
        assertEquals(
            fleet.reading(world, slot), fleet.reading(fleet.car(world, index), tick, index));
      }
    }
    assertEquals(sent, slots.size());
  }

  @Test
  void carsThatReportTogetherInOneTickDoNotInTheNext() {
    int cars = 100_000;
    List<Reading> all = readings(new World(KESTREL), new Fleet(0, cars, 5_000, NOW), 2L * cars);
    var placeBefore = new HashMap<Long, Integer>();
    IntStream.range(0, cars).forEach(place -> placeBefore.put(all.get(place).sensor(), place));
    List<Integer> strides =
        IntStream.range(cars + 1, 2 * cars)
            .mapToObj(slot ->
                placeBefore.get(all.get(slot).sensor())
                    - placeBefore.get(all.get(slot - 1).sensor()))
            .toList();
    assertEquals(0.02, share(strides, stride -> Math.abs(stride) < 1_000), 0.005);
    assertTrue(strides.stream().distinct().count() > cars / 2);
  }

  @ParameterizedTest
  @CsvSource({
    "30000, 0, 10000",
    "6000000, 0, 2000000",
    "7000000, 123, 2000000",
    "48000000, 1000000, 2000000"
  })
  void theCrowdIsAThirdOfTheFleetButTwoMillionCarsAtMost(int cars, long firstCar, long inCrowd) {
    var world = new World(KESTREL, false, cars);
    assertEquals(
        inCrowd, LongStream.range(firstCar, firstCar + cars).filter(world::joinsCrowd).count());
  }

  @Test
  void noCarReportsTwiceAtOneInstantEvenWhenMostReadingsAreLate() {
    var world = new World(new World.Settings(7, 40, Values.SPEEDS, 0, 0.9, 600_000, 0, false));
    List<Reading> all = readings(world, new Fleet(0, 20, 5_000, NOW), 200_000);
    var instants = all.stream().map(reading -> List.of(reading.sensor(), reading.timeMillis()));
    assertEquals(all.size(), instants.distinct().count());
  }

  @Test
  void oneReadingInAHundredIsUpToAMinuteLate() {
    var world = new World(KESTREL);
    var fleet = new Fleet(0, 10_000, 5_000, NOW);
    List<Long> delays =
        LongStream.range(0, 200_000)
            .mapToObj(slot -> fleet.dueMillis(slot) - fleet.reading(world, slot).timeMillis())
            .toList();
    assertEquals(0.01, share(delays, delay -> delay > 0), 0.001);
    assertEquals(1, share(delays, delay -> delay >= 0 && delay < 60_000));
  }

  @Test
  void aTenthAreParkedAndManyShareAPoint() {
    var world = new World(KESTREL);
    List<Car> cars = IntStream.range(0, 200_000).mapToObj(car -> new Car(world, car)).toList();
    Predicate<Car> parked =
        car -> IntStream.range(0, 5).allMatch(k -> car.at(NOW + k).valueE6() == 0);
    assertEquals(0.1, share(cars, parked), 0.005);
    var carsByPoint =
        cars.stream()
            .map(car -> car.at(NOW))
            .collect(
                Collectors.groupingBy(r -> List.of(r.latE7(), r.lonE7()), Collectors.counting()));
    assertTrue(carsByPoint.values().stream().anyMatch(count -> count > 50));
  }

  @Test
  void aCarNeverLeavesItsReach() {
    var world = new World(new World.Settings(7, 400, Values.SPEEDS, 0, 0, 0, 0, false));
    world.crowdFrom(NOW + 1_500_000);
    world.allCarsFrom(NOW + 2_500_000);
    for (int number = 0; number < 5_000; number++) {
      var car = new Car(world, number);
      List<Box> reach = car.reach();
      for (long time = NOW; time < NOW + 3_000_000; time += 29_989) {
        Reading reading = car.at(time);
        assertTrue(reach.stream().anyMatch(box -> box.contains(reading.latE7(), reading.lonE7())));
      }
    }
  }

  @Test
  void aCarRotatesItsIdOnlyIfAsked() {
    for (long rotateMillis : new long[] {0, 60_000}) {
      var world = new World(new World.Settings(7, 40, Values.SPEEDS, 0, 0, 0, rotateMillis, false));
      List<Reading> tenMinutes = readings(world, new Fleet(0, 1, 5_000, NOW), 121);
      long ids = tenMinutes.stream().map(Reading::sensor).distinct().count();
      assertEquals(rotateMillis == 0 ? 1 : 11, ids);
    }
  }

  @Test
  void queriesComeInTheStatedMix() {
    var settings = Workload.kestrel(7).queries();
    var mix = new QueryMix(new World(KESTREL), settings, NOW);
    var random = new Random(1);
    List<Query> all = Stream.generate(() -> mix.next(NOW, random)).limit(100_000).toList();
    assertEquals(3_000, mix.saved().size());
    assertEquals(0.50, share(all, query -> query.size() == Size.STREET), 0.005);
    assertEquals(0.35, share(all, query -> query.size() == Size.DISTRICT), 0.005);
    assertEquals(0.01, share(all, query -> query.size() == Size.REGION), 0.001);
    assertEquals(0.7, share(all, Query::saved), 0.005);
    assertEquals(0.1, share(all, Query::series), 0.005);
    for (Query query : all) {
      double side = (query.box().northE7() - query.box().southE7()) / Box.LAT_E7_PER_METRE;
      assertTrue(side > query.size().leastMetres - 1 && side < query.size().mostMetres + 1);
    }
  }

  @Test
  void aStormsCarsAndQueriesAreInThreeCities() {
    var world = new World(KESTREL);
    List<Box> cities =
        IntStream.range(0, 1 << 16)
            .mapToObj(world::stormCity)
            .distinct()
            .map(city -> city.around(0, 0, 20 * city.spreadMetres()))
            .toList();
    assertEquals(3, cities.size());
    var settings = Workload.kestrel(7).queries();
    var mix = new QueryMix(world, settings, NOW, 1, true);
    assertTrue(Set.copyOf(new QueryMix(world, settings, NOW).saved()).containsAll(mix.saved()));
    var random = new Random(1);
    for (int i = 0; i < 2_000; i++) {
      Reading reading = new Car(world, Car.FIRST_IN_STORM + i).at(NOW);
      assertTrue(cities.stream().anyMatch(city -> city.contains(reading.latE7(), reading.lonE7())));
      assertTrue(cities.stream().anyMatch(mix.next(NOW, random).box()::overlaps));
    }
  }

  @Test
  void newBoxesGoToDatasetsByTheirSizes() {
    var settings = Workload.kestrel(7).queries().withoutSavedBoxes();
    var mix = new QueryMix(new World(KESTREL), settings, NOW, 800, false);
    var random = new Random(1);
    var asked = new int[800];
    for (int i = 0; i < 100_000; i++) {
      asked[mix.next(NOW, random).dataset()]++;
    }
    assertEquals(13_770, asked[0], 500);
    assertEquals(1_377, asked[9], 150);
    assertTrue(IntStream.of(asked).allMatch(count -> count > 0));
  }
}
