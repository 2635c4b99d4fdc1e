package io.gridfold.bench.workload;

import java.util.List;

/** One car, whose reading at any instant follows from the world's seed and the car's number. */
public final class Car {
  /** The cars from this number on all drive in the storm's cities. */
  public static final long FIRST_IN_STORM = 1L << 39;

  private static final int JAM_METRES_SHIFT = 9;
  private static final int JAM_MILLIS = 240_000;
  private static final int HOT_SPOT_LAP_MILLIS = 3_000_000;

  private final World world;
  private final long number;
  private final long hash;
  private final Route usual;

  public Car(World world, long number) {
    this.world = world;
    this.number = number;
    this.hash = Hash.of(Hash.mix(world.settings().seed()), number);
    this.usual =
        number < FIRST_IN_STORM
            ? Route.of(world, hash)
            : Route.of(world, hash, world.stormCity(Route.cityDraw(hash)));
  }

  long hash() {
    return hash;
  }

  World world() {
    return world;
  }

  boolean inStormCity() {
    return number >= FIRST_IN_STORM || world.isStormCity(Route.cityDraw(hash));
  }

  boolean joinsCrowd() {
    return world.joinsCrowd(number);
  }

  private long inCrowdFromMillis() {
    return joinsCrowd() ? world.crowdFromMillis() : world.allCarsFromMillis();
  }

  /** Boxes that together hold every reading of this car. */
  public List<Box> reach() {
    return inCrowdFromMillis() != Long.MAX_VALUE
        ? List.of(usual.reach(), Route.inCrowd(world, hash).reach())
        : List.of(usual.reach());
  }

  public Reading at(long timeMillis) {
    Route route = timeMillis >= inCrowdFromMillis() ? Route.inCrowd(world, hash) : usual;
    long noise = Hash.of(hash, timeMillis);
    double x = route.x();
    double y = route.y();
    int speedTenths = 0;
    int turns = 0;
    if (route.width() > 0) {
      int cruiseTenths = 250 + Hash.bits(hash, 32, 9);
      int width = route.width();
      int height = route.height();
      long drivenCm = timeMillis * cruiseTenths / 360 + Hash.bits(hash, 41, 22);
      double along = (drivenCm % (200L * (width + height))) / 100.0;
      x += Math.min(along, width) - Math.clamp(along - width - height, 0, width);
      y += Math.clamp(along - width, 0, height) - Math.max(along - 2 * width - height, 0);
      turns =
          along < width + height ? (along < width ? 0 : 1) : (along < 2 * width + height ? 2 : 3);
      speedTenths = cruiseTenths + Hash.bits(noise, 40, 7) - 64;
      if (route.kind() == Route.Kind.IN_HOT_SPOT) {
        double angle = 2 * Math.PI * (timeMillis % HOT_SPOT_LAP_MILLIS) / HOT_SPOT_LAP_MILLIS;
        x += Route.HOT_SPOT_ORBIT_METRES * StrictMath.cos(angle);
        y += Route.HOT_SPOT_ORBIT_METRES * StrictMath.sin(angle);
      }
      if (route.kind() == Route.Kind.IN_HOT_SPOT || jammed(route.city(), x, y, timeMillis)) {
        speedTenths = speedTenths * Hash.bits(noise, 47, 6) / 256;
      }
    }
    if (route.kind() != Route.Kind.IN_DEPOT) {
      x += (Hash.bits(noise, 0, 10) - Hash.bits(noise, 10, 10)) / 100.0;
      y += (Hash.bits(noise, 20, 10) - Hash.bits(noise, 30, 10)) / 100.0;
    }
    City city = route.city();
    int valueE6 = world.settings().values().valueE6(speedTenths, timeMillis, x, y, noise);
    int heading = world.hasTags() ? city.heading(90 * turns + Hash.bits(noise, 56, 4) - 8) : 0;
    return new Reading(
        sensor(timeMillis), timeMillis, city.latE7(x, y), city.lonE7(x, y), valueE6, heading);
  }

  /** One square of 512 m in eight is jammed, each for four minutes from a time of its own. */
  private static boolean jammed(City city, double x, double y, long timeMillis) {
    long column = (int) x >> JAM_METRES_SHIFT;
    long square = Hash.of(city.centreLatE7(), column * 4096 + ((int) y >> JAM_METRES_SHIFT));
    long spell = (timeMillis + Hash.bits(square, 0, 18)) / JAM_MILLIS;
    return Hash.bits(Hash.of(square, spell), 0, 3) == 0;
  }

  private long sensor(long timeMillis) {
    long rotateMillis = world.settings().rotateIdsMillis();
    long turn = rotateMillis == 0 ? 0 : (timeMillis + Hash.bits(hash, 8, 30)) / rotateMillis;
    return Hash.mix((number ^ (turn << 40)) + world.settings().seed());
  }
}
