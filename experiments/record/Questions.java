import java.util.Random;
import java.util.random.RandomGenerator;

/** Draws questions. The usual ones have the sizes and the saved boxes of the main job. */
final class Questions {
  static final long WINDOW_MS = 600_000;

  /** The furthest that any question of the fleet reaches back. */
  static final long REACH_MS = 735_000;

  private static final double[][] SIDES_KM = {{0.3, 1}, {1, 5}, {5, 40}, {100, 1000}};
  private static final int SAVED_OF_A_SIZE = 750;

  private final int cars;

  Questions(int cars) {
    this.cars = cars;
  }

  Question usual(RandomGenerator random, boolean crowd) {
    int share = random.nextInt(100);
    int size = share < 50 ? 0 : share < 85 ? 1 : share < 99 ? 2 : 3;
    long[] windows = {-WINDOW_MS, 0};
    if (random.nextInt(10) == 0) {
      windows = new long[20];
      for (int i = 0; i < 10; i++) {
        windows[2 * i] = -REACH_MS + i * (REACH_MS - WINDOW_MS) / 9;
        windows[2 * i + 1] = windows[2 * i] + WINDOW_MS;
      }
    }
    RandomGenerator place = random;
    boolean inCrowd = crowd && random.nextBoolean();
    if (!inCrowd && random.nextInt(10) < 7) {
      int rank = (int) Math.pow(SAVED_OF_A_SIZE + 1, random.nextDouble());
      place = new Random(Feed.mix(rank * 4L + size));
    }
    int car = inCrowd ? Feed.crowdCar() : place.nextInt(cars);
    return near(Feed.FLEET, Question.Kind.USUAL, car, side(place, size), 0, windows, place);
  }

  /** A new box of a district or a city, with a filter on the values, so that it is dear. */
  Question flood(RandomGenerator random) {
    double km = side(random, 1 + random.nextInt(2));
    int minValue = random.nextInt(4) == 0 ? random.nextInt(800) : 0;
    long[] windows = {-random.nextLong(60_000, WINDOW_MS), 0};
    return near(
        Feed.FLEET, Question.Kind.FLOOD, random.nextInt(cars), km, minValue, windows, random);
  }

  /** An export or the sensors of a small box or of one car, or the totals of a wide place. */
  Question other(RandomGenerator random, int dataset, int erasedEvery, long from, long to) {
    long[] window = {random.nextLong(from, to), to + 60_000};
    boolean erased = random.nextInt(3) == 0;
    int car = random.nextInt(cars);
    car = erased ? car / erasedEvery * erasedEvery + 7 : car;
    int draw = random.nextInt(10);
    if (draw < 3) {
      return everywhere(dataset, window);
    } else if (draw < 5) {
      double km = side(random, 1 + random.nextInt(3));
      return near(dataset, Question.Kind.WIDE, car, km, 0, window, random);
    }
    Question.Kind kind = random.nextBoolean() ? Question.Kind.EXPORT : Question.Kind.SENSORS;
    if (draw < 8 || car % 3 == 0) {
      return near(dataset, kind, car, dataset == Feed.FLEET ? 0.15 : 2, 0, window, random);
    }
    Question home = near(dataset, kind, car, 4, 0, window, random);
    return new Question(
        dataset, kind, home.west(), home.south(), home.east(), home.north(), 0, car, window);
  }

  static Question everywhere(int dataset, long[] window) {
    return new Question(
        dataset, Question.Kind.WIDE, 0, 0, 1_800_000_000, 900_000_000, 0, -1, window);
  }

  private static double side(RandomGenerator random, int size) {
    double[] sides = SIDES_KM[size];
    return sides[0] * Math.pow(sides[1] / sides[0], random.nextDouble());
  }

  private static Question near(
      int dataset,
      Question.Kind kind,
      int car,
      double km,
      int minValue,
      long[] windows,
      RandomGenerator random) {
    int lat = Feed.homeLat(car) + random.nextInt(-Feed.LAT_A_KM / 2, Feed.LAT_A_KM / 2);
    int lon = Feed.homeLon(car) + random.nextInt(-Feed.LON_A_KM / 2, Feed.LON_A_KM / 2);
    int high = (int) (km * Feed.LAT_A_KM / 2);
    int wide = (int) (km * Feed.LON_A_KM / 2);
    int west = Math.max(0, lon - wide);
    return new Question(
        dataset, kind, west, lat - high, lon + wide, lat + high, minValue, -1, windows);
  }
}
