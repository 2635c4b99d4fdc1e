package io.gridfold.sim.client;

import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.Markers;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Makes readings of every awkward kind: late, repeated, nearly equal, back-dated and extreme. */
final class Sensors {
  private static final long MAX_VALUE_E6 = 999_999_999_999_999_999L;
  private static final long DAY_MILLIS = 86_400_000;

  /** Latitude, longitude and radius. The first lies across the markers' line. */
  private static final List<int[]> TOWNS =
      List.of(
          new int[] {Markers.LAT_E7, 100_000, 300_000},
          new int[] {525_200_000, 134_000_000, 1_000_000},
          new int[] {-170_000_000, 1_799_999_990, 10});

  private final World world;
  private final RandomGenerator random;
  private final double parkedShare;

  Sensors(World world) {
    this.world = world;
    random = world.random();
    parkedShare = world.pick(List.of(0.05, 0.05, 0.3, 1.0));
  }

  List<Reading> next(Dataset dataset, int count) {
    var rows = new ArrayList<Reading>();
    List<Reading> earlier = dataset.readings();
    long instant = time();
    boolean oneInstant = world.chance(0.1);
    while (rows.size() < count) {
      Reading row;
      if (!earlier.isEmpty() && world.chance(0.15)) {
        row = twin(world.pick(earlier));
      } else if (!rows.isEmpty() && world.chance(0.05)) {
        row = twin(world.pick(rows));
      } else {
        row = fresh(oneInstant ? instant : time());
      }
      if (row.latE7() != Markers.LAT_E7) {
        rows.add(row);
      }
    }
    return rows;
  }

  /** The same reading, or one that differs in a single field. */
  private Reading twin(Reading row) {
    int field = random.nextInt(8);
    return new Reading(
        field == 0 ? sensor() : row.sensor(),
        row.timeMillis() + (field == 1 ? 1 : 0),
        row.latE7(),
        row.lonE7(),
        field == 2 ? value() : row.valueE6());
  }

  private Reading fresh(long timeMillis) {
    if (world.chance(parkedShare)) {
      return new Reading(sensor(), timeMillis, 525_200_000, 134_000_000, value());
    }
    if (world.chance(0.05)) {
      int lat = 900_000_000 * random.nextInt(-1, 2);
      return new Reading(sensor(), timeMillis, lat, 1_800_000_000 * random.nextInt(-1, 2), value());
    }
    int[] town = world.pick(TOWNS);
    int lat = town[0] + random.nextInt(-town[2], town[2] + 1);
    int lon = town[1] + random.nextInt(-town[2], town[2] + 1);
    return new Reading(sensor(), timeMillis, lat, lon, value());
  }

  private String sensor() {
    return world.chance(0.03) ? "ü".repeat(random.nextInt(1, 33)) : "car-" + random.nextInt(30);
  }

  private long time() {
    long now = world.nowMillis();
    return switch (random.nextInt(40)) {
      case 0 -> world.chance(0.3) ? 0 : random.nextLong(now);
      case 1 -> now + random.nextLong(world.chance(0.3) ? DAY_MILLIS : 5_000);
      case 2, 3 -> now / 1_000 * 1_000;
      case 4, 5, 6, 7 -> now - random.nextLong(15_000);
      default -> now - random.nextLong(200);
    };
  }

  private long value() {
    return switch (random.nextInt(20)) {
      case 0 -> MAX_VALUE_E6;
      case 1 -> random.nextLong(-MAX_VALUE_E6, MAX_VALUE_E6);
      case 2 -> 0;
      default -> random.nextLong(-50, 1_500) * 100_000;
    };
  }
}
