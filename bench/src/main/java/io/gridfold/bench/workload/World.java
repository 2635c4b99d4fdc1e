package io.gridfold.bench.workload;

import java.util.Random;

/**
 * The cities and the habits of the cars in them. Equal settings give an equal world on every
 * machine. Any thread may use it.
 */
public final class World {
  private static final Box COUNTRY = new Box(60_000_000, 470_000_000, 140_000_000, 550_000_000);
  private static final Box CONTINENT = new Box(-90_000_000, 370_000_000, 300_000_000, 600_000_000);
  private static final int STORM_CITIES = 3;

  /** They write 400,000 readings a second into one district. */
  private static final long MOST_IN_CROWD = 2_000_000;

  /**
   * What defines a world.
   *
   * @param delayMillis every reading is sent late by up to this long
   * @param lateShare the share of readings that are later still, by up to {@code lateByMillis}
   * @param rotateIdsMillis how long a car keeps its id; 0 is for ever
   * @param crowded whether the crowd of {@link #crowdFrom} has always been there
   */
  public record Settings(
      long seed,
      int cities,
      Values values,
      long delayMillis,
      double lateShare,
      long lateByMillis,
      long rotateIdsMillis,
      boolean crowded) {
    public Settings {
      if (cities < 1 || lateShare < 0 || lateShare > 1) {
        throw new IllegalArgumentException(
            "a world needs 1 city or more and a late share from 0 to 1, not %d and %s"
                .formatted(cities, lateShare));
      }
    }

    public Settings withCrowd() {
      return new Settings(
          seed, cities, values, delayMillis, lateShare, lateByMillis, rotateIdsMillis, true);
    }
  }

  private final Settings settings;
  private final City[] cityByDraw = new City[1 << 16];
  private final int stormDraws;
  private final boolean hasTags;
  private final long crowdIsOf;
  private volatile long crowdFromMillis;
  private volatile long allCarsFromMillis = Long.MAX_VALUE;

  public World(Settings settings) {
    this(settings, false, 0);
  }

  /** The size of the fleet decides what share of any cars is in the crowd. */
  public World(Settings settings, boolean hasTags, int fleetCars) {
    this.crowdIsOf = Math.max(fleetCars, 3 * MOST_IN_CROWD);
    this.hasTags = hasTags;
    this.settings = settings;
    crowdFromMillis = settings.crowded() ? Long.MIN_VALUE : Long.MAX_VALUE;
    var random = new Random(settings.seed());
    var cities = new City[settings.cities()];
    for (int rank = 0; rank < cities.length; rank++) {
      cities[rank] = City.random(rank, cities.length > 40 ? CONTINENT : COUNTRY, random);
    }
    var sizes = new Zipf(cities.length);
    for (int draw = 0; draw < cityByDraw.length; draw++) {
      cityByDraw[draw] = cities[sizes.rank((draw + 0.5) / cityByDraw.length)];
    }
    stormDraws = (int) sizes.below(Math.min(STORM_CITIES, cities.length), cityByDraw.length);
  }

  /** Whether its readings are sent with a heading and a class. */
  public boolean hasTags() {
    return hasTags;
  }

  public Settings settings() {
    return settings;
  }

  /**
   * Moves a third of the cars, but 2 million of the fleet at most, into one district, for good.
   * Call it once, with a time that no reading has reached yet, so that every reading stays what it
   * was when it was sent.
   */
  public synchronized void crowdFrom(long timeMillis) {
    crowdFromMillis = Math.min(crowdFromMillis, timeMillis);
  }

  /** It picks evenly from any run of numbers. */
  boolean joinsCrowd(long car) {
    return car * MOST_IN_CROWD % crowdIsOf < MOST_IN_CROWD;
  }

  public long crowdFromMillis() {
    return crowdFromMillis;
  }

  /** The same for the other cars. */
  public synchronized void allCarsFrom(long timeMillis) {
    allCarsFromMillis = Math.min(allCarsFromMillis, timeMillis);
  }

  long allCarsFromMillis() {
    return allCarsFromMillis;
  }

  /** A box 10 km across, in the middle of the largest city. */
  public Box downtown() {
    return largestCity().around(0, 0, 5_000);
  }

  /** The city for 16 random bits. */
  City city(int draw) {
    return cityByDraw[draw];
  }

  /** The same among the storm's cities, which are the three largest. */
  City stormCity(int draw) {
    return cityByDraw[(int) ((long) draw * stormDraws / cityByDraw.length)];
  }

  boolean isStormCity(int draw) {
    return draw < stormDraws;
  }

  City largestCity() {
    return cityByDraw[0];
  }
}
