package io.gridfold.bench.workload;

import java.math.BigDecimal;

/** A box that includes its edges, in units of 1e-7 degree. It never crosses the antimeridian. */
public record Box(int westE7, int southE7, int eastE7, int northE7) {
  public static final Box EVERYWHERE =
      new Box(-1_800_000_000, -900_000_000, 1_800_000_000, 900_000_000);

  static final double LAT_E7_PER_METRE = 1e7 / 111_320;

  /** The box with this centre and these sides. */
  static Box around(int latE7, int lonE7, double widthMetres, double heightMetres) {
    int halfLat = (int) (heightMetres / 2 * LAT_E7_PER_METRE);
    int halfLon = (int) (widthMetres / 2 * lonE7PerMetre(latE7));
    return new Box(lonE7 - halfLon, latE7 - halfLat, lonE7 + halfLon, latE7 + halfLat);
  }

  static double lonE7PerMetre(int latE7) {
    return LAT_E7_PER_METRE / StrictMath.cos(StrictMath.toRadians(latE7 / 1e7));
  }

  public boolean contains(int latE7, int lonE7) {
    return latE7 >= southE7 && latE7 <= northE7 && lonE7 >= westE7 && lonE7 <= eastE7;
  }

  public boolean overlaps(Box other) {
    return other.northE7 >= southE7
        && other.southE7 <= northE7
        && other.eastE7 >= westE7
        && other.westE7 <= eastE7;
  }

  /** The value of a {@code bbox} parameter. */
  public String bbox() {
    return String.join(",", degrees(westE7), degrees(southE7), degrees(eastE7), degrees(northE7));
  }

  private static String degrees(int e7) {
    return BigDecimal.valueOf(e7, 7).toPlainString();
  }
}
