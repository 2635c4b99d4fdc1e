package io.gridfold.bench;

import static java.util.Objects.requireNonNullElse;

import io.gridfold.bench.load.Feed;
import io.gridfold.bench.workload.Values;
import io.gridfold.bench.workload.Workload;
import io.gridfold.bench.workload.World;
import java.security.SecureRandom;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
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
      names = "--draw",
      description =
          "Draw the whole workload from the seed, in place of Kestrel's. Other options override the draw.")
  private boolean draw;

  @Option(
      names = "--crowd",
      description = "A third of the cars, but 2 million at most, are in one district throughout.")
  private boolean crowd;

  @Option(
      names = "--tags",
      description =
          "Declare the tags heading and class, which needs the right admin, and send them.")
  boolean tags;

  @Option(names = "--decimals", paramLabel = "N", description = "The values' decimals, 0 to 6 (1).")
  private @Nullable Integer decimals;

  @Option(
      names = "--rising",
      arity = "0..1",
      paramLabel = "BOOLEAN",
      description = "Values rise with time and place (false).")
  private @Nullable Boolean rising;

  @Option(
      names = "--delay",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "Every reading is up to this late (0).")
  private @Nullable Duration delay;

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
  private @Nullable Double late;

  @Option(
      names = "--late-by",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "How late they are at most (1m).")
  private @Nullable Duration lateBy;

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

  /** The workload before any option changes it. */
  Workload base() {
    return draw ? Workload.drawn(seed) : Workload.kestrel(seed);
  }

  World.Settings world(double scale) {
    World.Settings base = base().world();
    int count = cities != 0 ? cities : scale >= 10 ? 400 : base.cities();
    var values =
        new Values(
            requireNonNullElse(decimals, base.values().decimals()),
            requireNonNullElse(rising, base.values().rising()));
    return new World.Settings(
        seed,
        count,
        values,
        delay == null ? base.delayMillis() : delay.toMillis(),
        requireNonNullElse(late, base.lateShare()),
        lateBy == null ? base.lateByMillis() : lateBy.toMillis(),
        rotateIds.toMillis(),
        crowd);
  }

  Feed.Settings feed(int nodes, boolean keepsReceipts) {
    int writes = preloadWrites != 0 ? preloadWrites : Math.min(16 * nodes, 256);
    return new Feed.Settings(rows, preloadRows, writes, repeats, keepsReceipts);
  }
}
