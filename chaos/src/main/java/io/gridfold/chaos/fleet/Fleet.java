package io.gridfold.chaos.fleet;

import static io.gridfold.chaos.fleet.Box.DEGREE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Two million cars in 40 cities of Zipf sizes, with parked cars on exact points, late readings and
 * a moving hot spot. Immutable. A change to what it generates needs a new record format.
 *
 * <p>The first row of each batch is its beacon, which lies at {@link #BEACONS} and carries the
 * batch's id. An export of that point therefore lists the batches that count at its cut.
 */
public final class Fleet {
  public static final Box BEACONS = new Box(DEGREE, DEGREE, DEGREE, DEGREE);

  /** No reading of city traffic is this much older than its batch, unless it is late. */
  public static final int ON_TIME_MS = 1_000;

  /** Nor this much, unless it is back-dated by years. */
  public static final int LATE_MS = 60_000;

  private static final int CITIES = 40;
  private static final int CARS = 2_000_000;
  private static final int CITY_RADIUS_E7 = DEGREE / 4;
  private static final long DAY_MS = 86_400_000;
  private static final long LARGEST_VALUE_E6 = 999_999_999_999_999_998L;

  private final long seed;
  private final int[] cityLatE7 = new int[CITIES];
  private final int[] cityLonE7 = new int[CITIES];
  private final double[] cumulativeSize = new double[CITIES];

  public Fleet(long seed) {
    this.seed = seed;
    var random = new SplittableRandom(seed);
    double total = 0;
    for (int city = 0; city < CITIES; city++) {
      cityLatE7[city] = random.nextInt(36 * DEGREE, 60 * DEGREE);
      cityLonE7[city] = random.nextInt(-9 * DEGREE, 30 * DEGREE);
      total += 1.0 / (city + 1);
      cumulativeSize[city] = total;
    }
  }

  public List<Row> rows(Batch batch) {
    return firstRows(batch, batch.rows());
  }

  public List<Row> firstRows(Batch batch, int count) {
    var random =
        new SplittableRandom(Row.mix(Row.mix(seed + batch.dataset().hashCode()) + batch.id()));
    List<Row> rows = new ArrayList<>(count);
    rows.add(new Row(~batch.id(), batch.timeMs(), DEGREE, DEGREE, random.nextInt(200_000_000)));
    for (int i = 1; i < count; i++) {
      long car = ((long) batch.id() * 1_009 + i) % CARS;
      if (i % 50 == 0) {
        rows.add(twin(rows.getLast(), random));
      } else if (batch.awkward()) {
        rows.add(awkward(car, batch.timeMs(), random));
      } else if (batch.crowd() instanceof Crowd crowd && random.nextInt(100) < crowd.percent()) {
        rows.add(crowd.gather(traffic(car, batch.timeMs(), random), random));
      } else {
        rows.add(traffic(car, batch.timeMs(), random));
      }
    }
    if (batch.tagged()) {
      rows.replaceAll(row -> row.with(Tags.draw(new SplittableRandom(row.fingerprint()))));
    }
    return rows;
  }

  /** A reading of city traffic, sent at {@code nowMs}. */
  public Row traffic(long car, long nowMs, SplittableRandom random) {
    int found = Arrays.binarySearch(cumulativeSize, random.nextDouble(cumulativeSize[CITIES - 1]));
    int city = found < 0 ? ~found : found;
    long timeMs = nowMs - random.nextInt(random.nextInt(100) == 0 ? LATE_MS : ON_TIME_MS);
    if (random.nextInt(200_000) == 0) {
      timeMs -= 7_300 * DAY_MS;
    }
    int latE7 = cityLatE7[city];
    int lonE7 = cityLonE7[city];
    int kind = random.nextInt(100);
    if (kind < 10) {
      latE7 += 30_011 * Integer.numberOfTrailingZeros(random.nextInt());
    } else if (kind < 15) {
      latE7 = cityLatE7[0] + random.nextInt(50_000);
      lonE7 = cityLonE7[0] + (int) (nowMs % 300_000) * 5 + random.nextInt(50_000);
    } else {
      double spread = CITY_RADIUS_E7 * random.nextDouble();
      latE7 += (int) (spread * (random.nextDouble(-1, 0) + random.nextDouble(0, 1)));
      lonE7 += (int) (spread * (random.nextDouble(-1, 0) + random.nextDouble(0, 1)));
    }
    return new Row(car, timeMs, latE7, lonE7, random.nextInt(200_000) * 1_000L);
  }

  private static Row awkward(long car, long nowMs, SplittableRandom random) {
    long timeMs =
        switch (random.nextInt(50)) {
          case 0 -> nowMs - random.nextLong(3 * DAY_MS);
          case 1 -> nowMs + random.nextInt(3_600_000);
          case 2, 3, 4 -> nowMs - random.nextInt(300_000);
          default -> nowMs - nowMs % 1_000;
        };
    long valueE6 =
        random.nextInt(4) == 0
            ? LARGEST_VALUE_E6 - random.nextInt(1 << 30)
            : random.nextLong(-LARGEST_VALUE_E6, LARGEST_VALUE_E6) >> random.nextInt(32);
    return new Row(car, timeMs, roundE7(90, random), roundE7(180, random), valueE6);
  }

  /** A multiple of 15 degrees up to {@code limit} either way, or a position next to one. */
  public static int roundE7(int limit, SplittableRandom random) {
    int roundE7 = random.nextInt(-limit / 15, limit / 15 + 1) * 15 * DEGREE;
    int nudge = random.nextInt(4) == 0 ? random.nextInt(-1, 2) : 0;
    return Math.clamp((long) roundE7 + nudge, -limit * DEGREE, limit * DEGREE);
  }

  /** Differs in one field by one unit, so it is another reading and not a repeat. */
  private static Row twin(Row row, SplittableRandom random) {
    int field = random.nextInt(5);
    return new Row(
        row.sensor() + (field == 0 ? CARS : 0),
        row.timeMs() + (field == 1 ? 1 : 0),
        row.latE7() + (field == 2 ? inward(row.latE7()) : 0),
        row.lonE7() + (field == 3 ? inward(row.lonE7()) : 0),
        row.valueE6() + (field == 4 ? 1 : 0));
  }

  private static int inward(int positionE7) {
    return positionE7 > 0 ? -1 : 1;
  }
}
