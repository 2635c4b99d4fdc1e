package io.gridfold.bench.workload;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * A fleet's feed and its dispatchers' queries: Kestrel's, or those that a seed draws.
 *
 * @param sharesCores whether the nodes share all their cores, as against a set for each
 */
public record Workload(World.Settings world, QueryMix.Settings queries, boolean sharesCores) {
  private static final List<Double> SIZE_WEIGHTS = List.of(50.0, 35.0, 14.0, 1.0);
  private static final int CITIES = 40;
  private static final double LATE_SHARE = 0.01;
  private static final long MINUTE = Windows.MINUTE_MILLIS;

  public static Workload kestrel(long seed) {
    return new Workload(
        new World.Settings(seed, CITIES, Values.SPEEDS, 0, LATE_SHARE, MINUTE, 0, false),
        new QueryMix.Settings(
            SIZE_WEIGHTS, Shapes.SQUARES, Windows.trailing(10 * MINUTE), 0.7, 0.1, 0),
        false);
  }

  /** Figures are compared by seed, so a new trait is drawn after all of these. */
  public static Workload drawn(long seed) {
    var random = new SplittableRandom(seed);
    var values = new Values(random.nextInt(7), random.nextInt(3) == 0);
    long delayMillis = 1_000L * random.nextInt(16);
    var shapes =
        new Shapes(random.nextDouble(1, 5), random.nextDouble(1, 4), random.nextDouble(0.02, 0.2));
    long one = MINUTE * random.nextInt(1, 16);
    long other = MINUTE * random.nextInt(1, 16);
    var windows =
        new Windows(
            Math.min(one, other), Math.max(one, other), random.nextDouble(0.1), 10 * MINUTE);
    return new Workload(
        new World.Settings(seed, CITIES, values, delayMillis, LATE_SHARE, MINUTE, 0, false),
        new QueryMix.Settings(
            SIZE_WEIGHTS,
            shapes,
            windows,
            random.nextDouble(0.3, 0.8),
            random.nextDouble(0.05, 0.2),
            random.nextDouble(0.01)),
        random.nextBoolean());
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%s; all rows up to %d s late%s; %s; %s; %.0f%% saved, %.0f%% series, %.2f%% heat maps",
        world.values(),
        world.delayMillis() / 1_000,
        world.crowded() ? "; a crowd" : "",
        queries.shapes(),
        queries.windows(),
        100 * queries.savedShare(),
        100 * queries.seriesShare(),
        100 * queries.heatMapShare());
  }
}
