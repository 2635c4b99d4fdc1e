package io.gridfold.bench;

import io.gridfold.bench.load.Feed;
import io.gridfold.bench.workload.World;
import java.security.SecureRandom;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options that shape the cars and their requests. */
public final class FleetOptions {
  private static final int KESTREL_CARS = 2_000_000;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The seed of the cities, cars and saved boxes (a fresh one).")
  public long seed = new SecureRandom().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--cities",
      paramLabel = "N",
      description = "The number of cities (40, or 400 from scale 10).")
  private int cities;

  @Option(names = "--rows", paramLabel = "N", description = "New readings in a request (1000).")
  private int rows = 1_000;

  @Option(
      names = "--preload-rows",
      paramLabel = "N",
      description = "Readings in a request of history (10000).")
  private int preloadRows = 10_000;

  @Option(
      names = "--preload-writes",
      paramLabel = "N",
      description = "Requests of history in flight (16 a node, 256 at most).")
  private int preloadWrites;

  @Option(
      names = "--late",
      paramLabel = "SHARE",
      description = "The share of readings that are late (0.01).")
  private double late = 0.01;

  @Option(
      names = "--late-by",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "How late they are at most (1m).")
  Duration lateBy = Duration.ofMinutes(1);

  @Option(
      names = "--repeats",
      paramLabel = "SHARE",
      description = "Readings sent again, for each new one (0.001).")
  private double repeats = 0.001;

  @Option(
      names = "--rotate-ids",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "How often a car takes a new id (never).")
  Duration rotateIds = Duration.ZERO;

  static int cars(double scale) {
    if (!(scale >= 1e-6 && scale <= 1_000)) {
      throw new IllegalArgumentException("--scale is from 0.000001 to 1000, not " + scale);
    }
    return (int) Math.round(scale * KESTREL_CARS);
  }

  World.Settings world(double scale) {
    int count = cities != 0 ? cities : scale >= 10 ? 400 : 40;
    return new World.Settings(seed, count, late, lateBy.toMillis(), rotateIds.toMillis());
  }

  Feed.Settings feed(int nodes, boolean keepsReceipts) {
    int writes = preloadWrites != 0 ? preloadWrites : Math.min(16 * nodes, 256);
    return new Feed.Settings(rows, preloadRows, writes, repeats, keepsReceipts);
  }
}
