package io.gridfold.bench.workload;

/**
 * Where one car goes: round a rectangle of streets, or nowhere if it is parked.
 *
 * @param x the rectangle's corner on the city's grid, in metres; for a car in the hot spot,
 *     measured from the hot spot
 */
record Route(City city, Kind kind, int x, int y, int width, int height) {
  enum Kind {
    DRIVING,
    IN_HOT_SPOT,
    PARKED,
    /** Parked on one exact point with many others, and without GPS noise. */
    IN_DEPOT
  }

  static final int HOT_SPOT_ORBIT_METRES = 4_000;
  private static final int BLOCK_METRES = 120;
  private static final int NOISE_MARGIN_METRES = 20;
  private static final int STEPS = 1 << 12;
  private static final double[] EXPONENTIAL = new double[STEPS];
  private static final double[] SINE = new double[STEPS];

  static {
    for (int i = 0; i < STEPS; i++) {
      EXPONENTIAL[i] = -StrictMath.log((i + 0.5) / STEPS);
      SINE[i] = StrictMath.sin(2 * Math.PI * i / STEPS);
    }
  }

  /** The usual route of the car with this hash. */
  static Route of(World world, long carHash) {
    return of(world, carHash, world.city(cityDraw(carHash)));
  }

  static int cityDraw(long carHash) {
    return Hash.bits(carHash, 16, 16);
  }

  /** The same for a car of this city, unless it is in the hot spot. */
  static Route of(World world, long carHash, City city) {
    long place = Hash.of(carHash, -1);
    int percentile = Hash.bits(carHash, 0, 16) * 100 / 65_536;
    if (percentile >= 98) {
      return loop(world.largestCity(), Kind.IN_HOT_SPOT, place, 0, 150, 1);
    }
    if (percentile >= 10) {
      return loop(city, Kind.DRIVING, place, 0, city.spreadMetres(), 4);
    }
    boolean inDepot = percentile < 5;
    long spot = inDepot ? Hash.of(city.centreLatE7(), Hash.bits(place, 0, 5)) : place;
    Route street = loop(city, Kind.PARKED, spot, 0, city.spreadMetres(), 1);
    int along = Hash.bits(spot, 50, 7);
    return new Route(city, inDepot ? Kind.IN_DEPOT : Kind.PARKED, street.x + along, street.y, 0, 0);
  }

  /** The car's route in the crowded district, which is about 3 km across. */
  static Route inCrowd(World world, long carHash) {
    return loop(world.largestCity(), Kind.DRIVING, Hash.of(carHash, -2), 8_000, 400, 2);
  }

  /** The sum of two exponentials is the distance at which density falls exponentially. */
  private static Route loop(
      City city, Kind kind, long hash, int centreX, double spreadMetres, int leastBlocks) {
    double distance =
        spreadMetres * (EXPONENTIAL[Hash.bits(hash, 0, 12)] + EXPONENTIAL[Hash.bits(hash, 12, 12)]);
    int angle = Hash.bits(hash, 24, 12);
    int width = (leastBlocks + Hash.bits(hash, 36, 6) * leastBlocks / 16) * BLOCK_METRES;
    int height = (leastBlocks + Hash.bits(hash, 42, 6) * leastBlocks / 16) * BLOCK_METRES;
    int x = street(centreX + distance * SINE[(angle + STEPS / 4) % STEPS] - width / 2.0);
    int y = street(distance * SINE[angle] - height / 2.0);
    return new Route(city, kind, x, y, width, height);
  }

  private static int street(double metres) {
    return (int) Math.rint(metres / BLOCK_METRES) * BLOCK_METRES;
  }

  /** A box that holds every reading on this route. */
  Box reach() {
    double radius = Math.hypot(width, height) / 2 + NOISE_MARGIN_METRES;
    return city.around(
        x + width / 2.0,
        y + height / 2.0,
        kind == Kind.IN_HOT_SPOT ? radius + HOT_SPOT_ORBIT_METRES : radius);
  }
}
