package io.gridfold.sim.client;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.world.World;
import java.util.List;
import java.util.stream.Stream;

/**
 * Adds to a {@link Workload} enough rows on time to make its hours busy. In some seeds a few come
 * when their hour is old. The world owns it.
 */
public final class SteadyFeed {
  private static final int ROWS_PER_REQUEST = 12;

  private final World world;
  private final double lateShare;

  /** Starts at once, and stops with the workload. */
  public SteadyFeed(World world, Workload workload) {
    this.world = world;
    lateShare = world.pick(List.of(0.0, 0.01, 0.03));
    Dataset dataset = workload.anyDataset();
    workload.every(
        world.pick(List.of(30L, 60L)) * MILLIS,
        () ->
            workload.write(dataset, Stream.generate(this::next).limit(ROWS_PER_REQUEST).toList()));
  }

  /** North and east of the markers. */
  private Reading next() {
    var random = world.random();
    return new Reading(
        "car-" + random.nextInt(30),
        world.nowMillis() - random.nextLong(world.chance(lateShare) ? 4_000 : 20),
        random.nextInt(200_000_000, 201_000_000),
        random.nextInt(200_000_000, 201_000_000),
        random.nextInt(1_000));
  }
}
