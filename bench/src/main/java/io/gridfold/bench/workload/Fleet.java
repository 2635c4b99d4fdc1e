package io.gridfold.bench.workload;

/**
 * Cars that report one after another, each once in every period, or tick. Their reports are
 * numbered in the order of sending: slot {@code tick * cars + place}. Every slot holds a different
 * reading, and fleets share no cars.
 *
 * @param firstCar the number of the car with index 0
 * @param originMillis when slot 0 is sent
 * @param dataset the number of the dataset that they write to
 * @param storedTicks 0, or how many reports each car has kept while it could not send. Those are
 *     all of the fleet's, and are numbered car by car: slot {@code index * storedTicks + tick}
 * @param shuffled whether the cars have other places in each tick. If not, a car's place is its
 *     index
 */
public record Fleet(
    long firstCar,
    int cars,
    long periodMillis,
    long originMillis,
    int dataset,
    int storedTicks,
    boolean shuffled) {
  public Fleet {
    if (cars < 1 || periodMillis < 1_000) {
      throw new IllegalArgumentException(
          "a fleet needs 1 car or more and a period of 1000 ms or more, not %d and %d"
              .formatted(cars, periodMillis));
    }
    if (shuffled && storedTicks > 0) {
      throw new IllegalArgumentException("stored reports come car by car, and are not shuffled");
    }
  }

  public Fleet(long firstCar, int cars, long periodMillis, long originMillis) {
    this(firstCar, cars, periodMillis, originMillis, 0, 0, true);
  }

  private int place(long tick, int index) {
    return shuffled ? Shuffle.placeOf(index, cars, Hash.of(firstCar, tick + 1)) : index;
  }

  private int index(long tick, int place) {
    return shuffled ? Shuffle.numberAt(place, cars, Hash.of(firstCar, tick + 1)) : place;
  }

  public long slot(long tick, int index) {
    int place = place(tick, index);
    return storedTicks == 0 ? tick * cars + place : (long) place * storedTicks + tick;
  }

  private long tick(long slot) {
    return storedTicks == 0 ? slot / cars : slot % storedTicks;
  }

  private int place(long slot) {
    return (int) (storedTicks == 0 ? slot % cars : slot / storedTicks);
  }

  /** How many of a car's reports are among the first {@code slots}. */
  public long ticksWithin(long slots, int index) {
    return storedTicks == 0
        ? slots / cars + (place(slots / cars, index) < slots % cars ? 1 : 0)
        : Math.clamp(slots - slot(0, index), 0, storedTicks);
  }

  /** When the slot is sent, which is the time of its reading unless that is a late one. */
  public long dueMillis(long slot) {
    return dueMillis(tick(slot), place(slot));
  }

  private long dueMillis(long tick, int place) {
    return originMillis + tick * periodMillis + offsetMillis(place);
  }

  private long offsetMillis(int place) {
    return place * periodMillis / cars;
  }

  /** As {@link #dueMillis}, with the fraction of a millisecond, counted from the origin. */
  public long dueNanosAfterOrigin(long slot) {
    return (long) (slot * (periodMillis * 1e6 / cars));
  }

  /** The tick that is being sent at a time; negative before the origin. */
  public long tickAt(long timeMillis) {
    return Math.floorDiv(timeMillis - originMillis, periodMillis);
  }

  /** No reading is late by more ticks than this. */
  public long mostTicksLate(World world) {
    return lateTicks(world) + Math.ceilDiv(world.settings().delayMillis(), periodMillis) + 2;
  }

  /** A reading that is so many ticks back is late by less than one more. */
  private long lateTicks(World world) {
    return Math.clamp(world.settings().lateByMillis() / periodMillis - 1, 1, periodMillis - 2);
  }

  public Car car(World world, int index) {
    return new Car(world, firstCar + index);
  }

  public Reading reading(World world, long slot) {
    long tick = tick(slot);
    int place = place(slot);
    int index = index(tick, place);
    return reading(car(world, index), tick, index, place);
  }

  public Reading reading(Car car, long tick, int index) {
    return reading(car, tick, index, place(tick, index));
  }

  private Reading reading(Car car, long tick, int index, int place) {
    World world = car.world();
    long timeMillis = dueMillis(tick, place);
    long draw = Hash.of(~car.hash(), tick);
    long turn = tick + Hash.bits(car.hash(), 20, 30);
    if (Hash.bits(draw, 0, 24) < world.settings().lateShare() * (1 << 24)) {
      // It falls in an earlier tick, at a distance from the car's report there that no other tick
      // in reach uses.
      long earlier = tick - 1 - Hash.bits(draw, 24, 30) % lateTicks(world);
      long offsetMillis = offsetMillis(place(earlier, index)) + 1 + turn % (periodMillis - 1);
      timeMillis = dueMillis(earlier, 0) + offsetMillis % periodMillis;
    }
    long delayMillis = world.settings().delayMillis();
    if (delayMillis > 0) {
      // The time's remainder tells the ticks in reach apart, so no two of them share a time.
      long remainders = mostTicksLate(world) + 1;
      timeMillis -= Hash.bits(Hash.mix(draw), 0, 30) % Math.max(1, delayMillis - remainders);
      timeMillis -= Math.floorMod(timeMillis - turn, remainders);
    }
    return car.at(timeMillis);
  }
}
