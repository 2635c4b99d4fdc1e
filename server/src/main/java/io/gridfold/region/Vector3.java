package io.gridfold.region;

/** A point in space, in units of the Earth's radius. */
record Vector3(double x, double y, double z) {
  static final double RADIANS_A_UNIT = Math.PI / Extent.HALF_TURN;

  /** A position on the sphere. Every machine gets the same bits. */
  static Vector3 at(double lonE7, double latE7) {
    double lon = lonE7 * RADIANS_A_UNIT;
    double lat = latE7 * RADIANS_A_UNIT;
    double cosLat = StrictMath.cos(lat);
    return new Vector3(
        cosLat * StrictMath.cos(lon), cosLat * StrictMath.sin(lon), StrictMath.sin(lat));
  }

  Vector3 minus(Vector3 other) {
    return new Vector3(x - other.x, y - other.y, z - other.z);
  }

  double dot(Vector3 other) {
    return x * other.x + y * other.y + z * other.z;
  }

  double length() {
    return Math.sqrt(dot(this));
  }

  /** The point between two others that is nearest to the origin. */
  static Vector3 nearest(Vector3 from, Vector3 to) {
    Vector3 way = to.minus(from);
    double ahead = -from.dot(way);
    double whole = way.dot(way);
    double share = ahead <= 0 ? 0 : ahead >= whole ? 1 : ahead / whole;
    return new Vector3(from.x + share * way.x, from.y + share * way.y, from.z + share * way.z);
  }
}
