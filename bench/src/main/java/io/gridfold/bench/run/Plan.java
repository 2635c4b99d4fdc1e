package io.gridfold.bench.run;

import io.gridfold.bench.load.Feed;
import io.gridfold.bench.workload.Workload;
import io.gridfold.bench.workload.World;
import java.time.Duration;

/**
 * The load of a run. Rates and counts are for all load machines together.
 *
 * @param tagged whether the readings have a heading and a class
 * @param datasets how many share the cars and the queries, in Zipf sizes
 * @param startMillis when the run began, by part 0's clock
 * @param preload how much of the feed before the start is loaded
 * @param history a stretch before that, over which {@code historyReadings} are spread
 * @param settle the untimed start of each step
 * @param checksPerStep about how many of a step's answers are checked, and more when there is
 *     trouble
 */
public record Plan(
    Workload workload,
    boolean tagged,
    Feed.Settings feed,
    int cars,
    int datasets,
    long startMillis,
    Duration preload,
    Duration history,
    long historyReadings,
    Duration settle,
    int checksPerStep) {
  public static final long PERIOD_MILLIS = 5_000;

  public World.Settings world() {
    return workload.world();
  }

  /** No reading is older than this when it is due. */
  public Duration lateness() {
    return Duration.ofMillis(
        Math.max(world().lateByMillis(), 2 * PERIOD_MILLIS) + world().delayMillis());
  }

  /** How far back the usual writes and queries reach. */
  public Duration reach() {
    long writesMillis = preload.plus(history).plus(lateness()).toMillis();
    return Duration.ofMillis(Math.max(writesMillis, workload.queries().reachMillis()));
  }

  public double readingsPerSecond() {
    return cars * 1e3 / PERIOD_MILLIS;
  }
}
