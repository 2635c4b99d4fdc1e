package io.gridfold.region;

/** A point in space, in units of the Earth's radius. */
record Spot(double x, double y, double z) {
  static final double RADIANS_A_UNIT = Math.PI / Extent.HALF_TURN;

  /** A position on the sphere. Every machine gets the same bits. */
  static Spot at(double lonE7, double latE7) {
    double lon = lonE7 * RADIANS_A_UNIT;
    double lat = latE7 * RADIANS_A_UNIT;
    double cosLat = StrictMath.cos(lat);
    return new Spot(
        cosLat * StrictMath.cos(lon), cosLat * StrictMath.sin(lon), StrictMath.sin(lat));
  }

  Spot minus(Spot other) {
    return new Spot(x - other.x, y - other.y, z - other.z);
  }

  double dot(Spot other) {
    return x * other.x + y * other.y + z * other.z;
  }

  double length() {
    return Math.sqrt(dot(this));
  }

  /** The point between two others that is nearest to the origin. */
  static Spot nearest(Spot from, Spot to) {
    Spot way = to.minus(from);
    double ahead = -from.dot(way);
    double whole = way.dot(way);
    double share = ahead <= 0 ? 0 : ahead >= whole ? 1 : ahead / whole;
    return new Spot(from.x + share * way.x, from.y + share * way.y, from.z + share * way.z);
  }
}
