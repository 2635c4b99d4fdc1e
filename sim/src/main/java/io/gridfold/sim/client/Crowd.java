package io.gridfold.sim.client;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.world.World;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Adds to a {@link Workload} a feed from all over a continent, of which a large part gathers in one
 * district after another, and dashboards that follow it. The world owns it.
 */
public final class Crowd {
  /** No district is wider than this, nor any question about one. */
  public static final int WIDTH_E7 = 100_000;

  private static final int ROWS_PER_REQUEST = 12;

  private final World world;
  private final RandomGenerator random;
  private final Workload workload;
  private final Sensors sensors;
  private final Dataset dataset;
  private final double share;
  private Box district = Box.ALL;
  private boolean gathered;
  private boolean backfilling;
  private long arrivedMillis;

  /** Starts at once, and stops with the workload. */
  public Crowd(World world, Workload workload) {
    this.world = world;
    this.workload = workload;
    random = world.random();
    sensors = new Sensors(world);
    dataset = workload.anyDataset();
    share = world.pick(List.of(0.4, 0.6, 0.9));
    workload.every(world.pick(List.of(1_200L, 2_500L)) * MILLIS, this::move);
    workload.every(30 * MILLIS, this::write);
    workload.every(world.pick(List.of(15L, 100L)) * MILLIS, this::ask);
  }

  /** Or it stays, and sends rows from before it came, which fall in tiles that it has closed. */
  private void move() {
    backfilling = gathered && !backfilling && world.chance(0.5);
    if (backfilling) {
      return;
    }
    arrivedMillis = world.nowMillis();
    int lonE7 = anywhere();
    int latE7 = anywhere();
    int side = world.pick(List.of(4, WIDTH_E7));
    district = new Box(lonE7, lonE7 + side, latE7, latE7 + side, 0, Box.FOREVER);
    gathered = true;
  }

  /** North and east of the markers. */
  private int anywhere() {
    return random.nextInt(200_000_000, 600_000_000);
  }

  private void write() {
    workload.write(
        dataset, sensors.next(dataset, ROWS_PER_REQUEST).stream().map(this::place).toList());
  }

  private Reading place(Reading row) {
    boolean crowded = gathered && world.chance(share);
    return new Reading(
        row.sensor(),
        crowded && backfilling ? arrivedMillis - random.nextLong(300) : row.timeMillis(),
        crowded ? random.nextInt(district.latFromE7(), district.latUntilE7()) : anywhere(),
        crowded ? random.nextInt(district.lonFromE7(), district.lonUntilE7()) : anywhere(),
        row.valueE6());
  }

  private void ask() {
    if (gathered) {
      var part =
          new Box(
              random.nextInt(district.lonFromE7(), district.lonUntilE7()),
              district.lonUntilE7(),
              district.latFromE7(),
              district.latUntilE7(),
              world.nowMillis() - random.nextLong(10_000),
              Box.FOREVER);
      workload.ask(dataset, List.of(Buckets.of(part)));
    }
  }
}
