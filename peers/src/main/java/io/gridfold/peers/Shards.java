package io.gridfold.peers;

import io.gridfold.bench.workload.Box;
import io.gridfold.bench.workload.Car;
import io.gridfold.bench.workload.Reading;
import io.gridfold.bench.workload.World;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Cuts the map into tables that hold equally many cars. QuestDB orders rows by time alone, so this
 * is its only index on place. The cuts form a binary heap; the leaves are the tables. Immutable.
 */
final class Shards {
  static final int TABLES = 64;

  /**
   * Late rows would make QuestDB rewrite a partition at each commit, so they have tables of their
   * own, in order of arrival: one for each run of this many tables.
   */
  static final int TABLES_PER_LATE_TABLE = 8;

  static final int LATE_TABLES = TABLES / TABLES_PER_LATE_TABLE;

  private static final int SAMPLED_CARS = 100_000;

  private final int[] cutsE7 = new int[TABLES];
  private final Box[] boxes = new Box[TABLES];

  Shards(World world, long nowMillis) {
    var cars = IntStream.range(0, SAMPLED_CARS).mapToObj(car -> new Car(world, car).at(nowMillis));
    divide(1, Box.EVERYWHERE, cars.toList());
  }

  private void divide(int node, Box box, List<Reading> cars) {
    if (node >= TABLES) {
      boxes[node - TABLES] = box;
      return;
    }
    ToIntFunction<Reading> place = car -> coordinate(node, car);
    int cut = cars.stream().mapToInt(place).sorted().skip(cars.size() / 2).findFirst().orElse(0);
    cutsE7[node] = cut;
    Box low = new Box(box.westE7(), box.southE7(), cut - 1, box.northE7());
    Box high = new Box(cut, box.southE7(), box.eastE7(), box.northE7());
    if (cutsLatitude(node)) {
      low = new Box(box.westE7(), box.southE7(), box.eastE7(), cut - 1);
      high = new Box(box.westE7(), cut, box.eastE7(), box.northE7());
    }
    divide(2 * node, low, cars.stream().filter(car -> place.applyAsInt(car) < cut).toList());
    divide(2 * node + 1, high, cars.stream().filter(car -> place.applyAsInt(car) >= cut).toList());
  }

  private static boolean cutsLatitude(int node) {
    return Integer.numberOfLeadingZeros(node) % 2 == 0;
  }

  private static int coordinate(int node, Reading reading) {
    return cutsLatitude(node) ? reading.latE7() : reading.lonE7();
  }

  int table(Reading reading) {
    int node = 1;
    while (node < TABLES) {
      node = 2 * node + (coordinate(node, reading) < cutsE7[node] ? 0 : 1);
    }
    return node - TABLES;
  }

  Box box(int table) {
    return boxes[table];
  }

  int[] overlapping(Box box) {
    return IntStream.range(0, TABLES).filter(table -> boxes[table].overlaps(box)).toArray();
  }
}
