package io.gridfold.sim.load;

import io.gridfold.reading.Box;
import io.gridfold.sim.check.Reading;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Draws readings and boxes in 40 cities of uneven sizes, which are dense at the centre. A scenario
 * may draw part of them from a busy area. The world owns it.
 */
final class Cities {
  private static final int CITIES = 40;
  private static final double KM_E7 = 100_000;
  private static final double SPREAD_KM = 5;
  private static final long WINDOW_MILLIS = 600_000;
  private static final List<String> CARS =
      IntStream.range(0, 500).mapToObj("car-%013d"::formatted).toList();

  private static final double DISTRICT_KM = 3;

  private record Place(int lonE7, int latE7) {}

  private final RandomGenerator random;

  /** Where one car in so many is, and half of the boxes. */
  private @Nullable Supplier<Place> busyArea;

  private int busyCarsOneIn = 3;

  Cities(RandomGenerator random) {
    this.random = random;
  }

  /** The busy area is one district of the largest city. */
  void gatherCrowd(int carsOneIn) {
    busyCarsOneIn = carsOneIn;
    int side = (int) (DISTRICT_KM * KM_E7);
    busyArea = () -> new Place(random.nextInt(side), 400_000_000 + random.nextInt(side));
  }

  /** The busy area is the five cities of one of the eight longitudes. */
  void beginRushHour(int longitude) {
    busyArea = () -> placeIn(longitude + 8 * random.nextInt(CITIES / 8));
  }

  /** One in a hundred is up to a minute late. */
  Reading reading(long nowMillis) {
    Place place = place(busyCarsOneIn);
    long lateMillis = random.nextInt(100) == 0 ? random.nextLong(60_000) : 0;
    return new Reading(
        CARS.get(random.nextInt(CARS.size())),
        nowMillis - lateMillis,
        place.latE7,
        place.lonE7,
        random.nextLong(1_500) * 100_000);
  }

  /** The last ten minutes. Half of the boxes are under 1 km across, and a seventh are over 5. */
  Box box(long nowMillis) {
    double[] edgesKm = {0.3, 1, 5, 40};
    int size = random.nextBoolean() ? 0 : random.nextInt(10) < 7 ? 1 : 2;
    double km =
        edgesKm[size] * StrictMath.pow(edgesKm[size + 1] / edgesKm[size], random.nextDouble());
    int half = (int) (km * KM_E7 / 2);
    Place at = place(2);
    return new Box(
        at.lonE7 - half,
        at.lonE7 + half,
        at.latE7 - half,
        at.latE7 + half,
        nowMillis - WINDOW_MILLIS,
        nowMillis);
  }

  private Place place(int busyOneIn) {
    return busyArea != null && random.nextInt(busyOneIn) == 0
        ? busyArea.get()
        : placeIn((int) StrictMath.pow(CITIES + 1, random.nextDouble()) - 1);
  }

  private Place placeIn(int city) {
    return new Place(
        city % 8 * 30_000_000 + offsetE7(), 400_000_000 + city / 8 * 20_000_000 + offsetE7());
  }

  private int offsetE7() {
    return (int) ((random.nextDouble() + random.nextDouble(-1, 0)) * 2 * SPREAD_KM * KM_E7);
  }
}
