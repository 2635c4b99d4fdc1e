package io.gridfold.bench.workload;

import java.util.random.RandomGenerator;

/**
 * A city with a square grid of streets, turned by an angle of its own. Places in it are metres
 * along (x) and across (y) that grid, from the centre.
 *
 * @param spreadMetres the density of cars falls by a factor of e over this distance
 */
record City(
    int centreLatE7,
    int centreLonE7,
    double spreadMetres,
    double cos,
    double sin,
    double lonE7PerMetre) {

  static City random(int rank, Box land, RandomGenerator random) {
    int latE7 = random.nextInt(land.southE7(), land.northE7());
    double angle = random.nextDouble(Math.PI / 2);
    return new City(
        latE7,
        random.nextInt(land.westE7(), land.eastE7()),
        5_000 * StrictMath.pow(rank + 1, -0.35),
        StrictMath.cos(angle),
        StrictMath.sin(angle),
        Box.lonE7PerMetre(latE7));
  }

  int latE7(double x, double y) {
    return centreLatE7 + (int) ((x * sin + y * cos) * Box.LAT_E7_PER_METRE);
  }

  int lonE7(double x, double y) {
    return centreLonE7 + (int) ((x * cos - y * sin) * lonE7PerMetre);
  }

  /** The whole degrees from north of a course that is so many degrees left of the x axis. */
  int heading(int degreesLeft) {
    return Math.floorMod(90 - degreesLeft - (int) Math.toDegrees(StrictMath.atan2(sin, cos)), 360);
  }

  /** A box that holds every place within the radius of (x, y). */
  Box around(double x, double y, double radiusMetres) {
    int halfLat = (int) (radiusMetres * Box.LAT_E7_PER_METRE) + 2;
    int halfLon = (int) (radiusMetres * lonE7PerMetre) + 2;
    int latE7 = latE7(x, y);
    int lonE7 = lonE7(x, y);
    return new Box(lonE7 - halfLon, latE7 - halfLat, lonE7 + halfLon, latE7 + halfLat);
  }
}
