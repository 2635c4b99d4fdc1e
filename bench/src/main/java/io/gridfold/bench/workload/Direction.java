package io.gridfold.bench.workload;

import java.util.random.RandomGenerator;

/**
 * The readings that head within a quarter of the circle, of some vehicles or of all.
 *
 * @param fromDegrees where the arc begins, clockwise from north
 */
public record Direction(int fromDegrees, Vehicles vehicles) {
  private static final int ARC_DEGREES = 90;
  private static final int COMPASS_DEGREES = 45;

  public enum Vehicles {
    ALL(""),
    CARS(",class:car"),
    TRUCKS(",class:truck");

    private final String clause;

    Vehicles(String clause) {
      this.clause = clause;
    }
  }

  /**
   * A street is asked about along its own bearing, and a larger place along one of eight points of
   * the compass. Half of the questions name a class.
   */
  static Direction draw(Query.Size size, RandomGenerator random) {
    int step = size == Query.Size.STREET ? 1 : COMPASS_DEGREES;
    Vehicles some = random.nextBoolean() ? Vehicles.CARS : Vehicles.TRUCKS;
    return new Direction(
        step * random.nextInt(360 / step), random.nextBoolean() ? Vehicles.ALL : some);
  }

  static Direction around(int degrees) {
    return new Direction(Math.floorMod(degrees - ARC_DEGREES / 2, 360), Vehicles.ALL);
  }

  public boolean takes(int heading, boolean truck) {
    return Math.floorMod(heading - fromDegrees, 360) < ARC_DEGREES
        && (vehicles == Vehicles.ALL || truck == (vehicles == Vehicles.TRUCKS));
  }

  /** As the parameter {@code where} has it. */
  public String where() {
    return "heading:" + fromDegrees + ".." + (fromDegrees + ARC_DEGREES) % 360 + vehicles.clause;
  }
}
