package io.gridfold.chaos.load;

import static io.gridfold.chaos.fleet.Box.DEGREE;

import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.fleet.Crowd;
import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.history.Query;
import io.gridfold.chaos.history.Query.Kind;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Draws queries: dispatchers' boxes over city traffic, and boxes whose edges meet awkward rows. */
record Questions(Fleet fleet, long seed) {
  private static final int SAVED_BOXES = 3_000;
  private static final double E7_PER_KM = DEGREE / 111.0;
  private static final long TEN_MINUTES_MS = 600_000;

  /** Mostly the trailing ten minutes, but also spans short enough to cut through a short run. */
  Query draw(
      String dataset, boolean awkward, @Nullable Crowd crowd, long nowMs, SplittableRandom random) {
    Box box = awkward ? roundBox(random) : cityBox(crowd, random);
    long spanMs =
        random.nextInt(10) < 7 ? TEN_MINUTES_MS : (long) logUniform(100, TEN_MINUTES_MS, random);
    long toMs = awkward && random.nextBoolean() ? nowMs - nowMs % 1_000 : nowMs;
    Query query = Query.of(Kind.AGGREGATE, dataset, box, toMs - spanMs, toMs);
    int shape = random.nextInt(200);
    if (shape < 20) {
      long stepMs = spanMs / 10;
      query =
          Query.of(Kind.SERIES, dataset, box, toMs - spanMs - 9 * stepMs, toMs)
              .series(spanMs, stepMs);
    } else if (shape < (awkward ? 50 : 21) && box.westE7() < box.eastE7()) {
      return box.southE7() < box.northE7()
          ? query.grid(random.nextInt(1, 7), random.nextInt(1, 7))
          : query;
    } else if (shape >= (awkward ? 160 : 198)) {
      return Query.of(Kind.AGGREGATE, dataset, box, 0, Query.OPEN);
    }
    return random.nextInt(4) == 0 ? query.endingNow() : query;
  }

  /** While there is a crowd, half of the boxes follow it. */
  Box cityBox(@Nullable Crowd crowd, SplittableRandom random) {
    if (crowd != null && random.nextBoolean()) {
      return newCityBox(crowd, random);
    }
    if (random.nextInt(10) >= 7) {
      return newCityBox(null, random);
    }
    return newCityBox(null, new SplittableRandom(seed + (long) logUniform(1, SAVED_BOXES, random)));
  }

  private Box newCityBox(@Nullable Crowd crowd, SplittableRandom random) {
    int size = random.nextInt(100);
    double sideKm =
        size < 50
            ? logUniform(0.3, 1, random)
            : size < 85
                ? logUniform(1, 5, random)
                : size < 99 ? logUniform(5, 40, random) : logUniform(100, 1_000, random);
    Row anyCar = fleet.traffic(0, 150_000, random);
    Row car = crowd == null ? anyCar : crowd.gather(anyCar, random);
    int upE7 = (int) (sideKm * E7_PER_KM / 2);
    int acrossE7 = (int) (upE7 / Math.cos(Math.toRadians((double) car.latE7() / DEGREE)));
    // Some boxes have the car, which may be a heap of parked ones, exactly on their edge.
    int westE7 = car.lonE7() - (random.nextInt(20) == 0 ? 0 : acrossE7);
    return new Box(westE7, car.latE7() - upE7, westE7 + 2 * acrossE7, car.latE7() + upE7);
  }

  static Box roundBox(SplittableRandom random) {
    if (random.nextInt(5) == 0) {
      return Box.WORLD;
    }
    int oneE7 = Fleet.roundE7(90, random);
    int otherE7 = Fleet.roundE7(90, random);
    return new Box(
        Fleet.roundE7(180, random),
        Math.min(oneE7, otherE7),
        Fleet.roundE7(180, random),
        Math.max(oneE7, otherE7));
  }

  private static double logUniform(double low, double high, SplittableRandom random) {
    return low * Math.pow(high / low, random.nextDouble());
  }
}
