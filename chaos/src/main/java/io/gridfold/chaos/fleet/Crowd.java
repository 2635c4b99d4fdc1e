package io.gridfold.chaos.fleet;

import java.util.SplittableRandom;

/**
 * Traffic that has gathered in a district about 3 km across.
 *
 * @param percent its share of the readings
 */
public record Crowd(int latE7, int lonE7, int percent) {
  private static final int RADIUS_E7 = 150_000;

  /** The same reading, taken somewhere in the district. */
  public Row gather(Row row, SplittableRandom random) {
    return new Row(
        row.sensor(),
        row.timeMs(),
        latE7 + random.nextInt(-RADIUS_E7, RADIUS_E7),
        lonE7 + random.nextInt(-RADIUS_E7, RADIUS_E7),
        row.valueE6());
  }
}
