package io.gridfold.bench.workload;

/**
 * Cars that report in turn, each once a period. Their reports are numbered in the order of sending:
 * slot {@code tick * cars + index}. Every slot holds a different reading, and fleets share no cars.
 *
 * @param firstCar the number of the car with index 0
 * @param originMillis when slot 0 is sent
 */
public record Fleet(long firstCar, int cars, long periodMillis, long originMillis) {
  public Fleet {
    if (cars < 1 || periodMillis < 1_000) {
      throw new IllegalArgumentException(
          "a fleet needs 1 car or more and a period of 1000 ms or more, not %d and %d"
              .formatted(cars, periodMillis));
    }
  }

  public long slot(long tick, int index) {
    return tick * cars + index;
  }

  /** When the slot is sent, which is the time of its reading unless that is a late one. */
  public long dueMillis(long slot) {
    return dueMillis(slot / cars, (int) (slot % cars));
  }

  private long dueMillis(long tick, int index) {
    return originMillis + tick * periodMillis + index * periodMillis / cars;
  }

  /** As {@link #dueMillis}, with the fraction of a millisecond, counted from the origin. */
  public long dueNanosAfterOrigin(long slot) {
    return (long) (slot * (periodMillis * 1e6 / cars));
  }

  /** The tick that is being sent at a time; negative before the origin. */
  public long tickAt(long timeMillis) {
    return Math.floorDiv(timeMillis - originMillis, periodMillis);
  }

  /** The most ticks by which a reading is late. */
  public long lateTicks(World world) {
    return Math.clamp(world.settings().lateByMillis() / periodMillis, 1, periodMillis - 2);
  }

  public Car car(World world, int index) {
    return new Car(world, firstCar + index);
  }

  public Reading reading(World world, long slot) {
    int index = (int) (slot % cars);
    return reading(car(world, index), slot / cars, index);
  }

  /**
   * A late reading falls between two earlier ticks, at an offset that no other tick within {@link
   * #lateTicks} uses, so it never equals another reading.
   */
  public Reading reading(Car car, long tick, int index) {
    long timeMillis = dueMillis(tick, index);
    long draw = Hash.of(~car.hash(), tick);
    if (Hash.bits(draw, 0, 24) < car.world().settings().lateShare() * (1 << 24)) {
      long ticksBack = 1 + Hash.bits(draw, 24, 30) % lateTicks(car.world());
      long offsetMillis = 1 + (tick + Hash.bits(car.hash(), 20, 30)) % (periodMillis - 1);
      timeMillis += offsetMillis - ticksBack * periodMillis;
    }
    return car.at(timeMillis);
  }
}
