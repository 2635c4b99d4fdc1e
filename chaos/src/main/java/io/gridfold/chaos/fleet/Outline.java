package io.gridfold.chaos.fleet;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A ring, or with {@code metres}, a circle or a corridor of one leg.
 *
 * @param cornersE7 longitude and latitude in turn, none past 180
 */
public record Outline(List<Integer> cornersE7, int metres) {
  private static final double EARTH_METRES = 6_371_008.8;
  private static final double RADIANS = Math.PI / (180.0 * Box.DEGREE);

  /** A leg is measured at points that are this share of the radius apart at most. */
  private static final double STEP = 0.02;

  public int corners() {
    return cornersE7.size() / 2;
  }

  public int lonE7(int corner) {
    return cornersE7.get(2 * (corner % corners()));
  }

  public int latE7(int corner) {
    return cornersE7.get(2 * (corner % corners()) + 1);
  }

  /** It holds nothing outside this. */
  public Box box() {
    var lons = IntStream.range(0, corners()).map(this::lonE7).summaryStatistics();
    var lats = IntStream.range(0, corners()).map(this::latE7).summaryStatistics();
    return metres > 0
        ? Box.WORLD
        : new Box(lons.getMin(), lats.getMin(), lons.getMax(), lats.getMax());
  }

  /** True to the API for every position that is not {@link #nearRoundEdge}. */
  public boolean contains(int lonE7, int latE7) {
    if (metres > 0) {
      return distance(lonE7, latE7) <= metres;
    }
    boolean odd = false;
    for (int corner = 0; corner < corners(); corner++) {
      long x1 = (long) lonE7(corner) - lonE7;
      long y1 = (long) latE7(corner) - latE7;
      long x2 = (long) lonE7(corner + 1) - lonE7;
      long y2 = (long) latE7(corner + 1) - latE7;
      if (Long.signum(x1) * Long.signum(x2) <= 0) {
        // A width of 32 bits times a height of 31 fits.
        int turn = Long.compare(x1 * y2, x2 * y1);
        if (turn == 0 && Long.signum(y1) * Long.signum(y2) <= 0) {
          return true;
        }
        odd ^= (x1 > 0) != (x2 > 0) && (turn > 0) == (x1 > 0);
      }
    }
    return odd;
  }

  /** Whether the API might let a position here fall on either side, with much to spare. */
  public boolean nearRoundEdge(int lonE7, int latE7) {
    return Math.abs(distance(lonE7, latE7) - metres) < 1 + (corners() > 1 ? STEP * metres : 0);
  }

  private double distance(int lonE7, int latE7) {
    double across = (double) lonE7(1) - lonE7(0);
    double up = (double) latE7(1) - latE7(0);
    double length = Math.hypot(across, up) * RADIANS * EARTH_METRES;
    double least = Double.MAX_VALUE;
    // No point of the leg is nearer than one that was measured, less the way between them.
    for (double share = 0; share <= 1; ) {
      double here = distance(lonE7(0) + share * across, latE7(0) + share * up, lonE7, latE7);
      least = Math.min(least, here);
      double skip = Math.max(STEP * metres, Math.abs(here - metres) / 2) / length;
      share = (share == 1 || length == 0) ? 2 : Math.min(1, share + skip);
    }
    return least;
  }

  private static double distance(double lon1, double lat1, double lon2, double lat2) {
    double up = Math.sin((lat2 - lat1) * RADIANS / 2);
    double across = Math.sin((lon2 - lon1) * RADIANS / 2);
    double half = up * up + Math.cos(lat1 * RADIANS) * Math.cos(lat2 * RADIANS) * across * across;
    return 2 * EARTH_METRES * Math.asin(Math.sqrt(Math.min(1, half)));
  }
}
