package io.gridfold.region;

import java.math.BigInteger;
import java.util.List;

/** What the API's manual says is in a region, worked out the slow way. */
public final class Geometry {
  /** Where a point lies. The manual lets one that is very near a round edge fall on either side. */
  enum Side {
    OUT,
    EITHER,
    IN
  }

  private static final double EARTH_METRES = 6_371_008.8;
  private static final long HALF = 1_800_000_000L;

  private Geometry() {}

  /** Where either side will do, it is the one that the region picks for the point alone. */
  public static boolean holds(Region region, int lon, int lat) {
    Side side = side(region, lon, lat);
    if (side != Side.EITHER) {
      return side == Side.IN;
    }
    var points = new Points(1);
    points.setRows(1);
    points.lonsE7[0] = lon;
    points.latsE7[0] = lat;
    long[] mask = {1};
    region.keep(Extent.of(lon, lat), points, mask);
    return mask[0] == 1;
  }

  static Side side(Region region, int lon, int lat) {
    List<Stroke> strokes = region.strokes();
    Side best = Side.OUT;
    for (int at = 0; at < strokes.size(); at++) {
      Side side =
          switch (strokes.get(at).kind()) {
            case LINE -> nearLine(strokes.get(at), lon, lat);
            case SHELL ->
                inPolygon(strokes.subList(at, strokes.size()), lon, lat) ? Side.IN : Side.OUT;
            case HOLE -> Side.OUT;
          };
      best = better(best, side);
    }
    return best;
  }

  private static Side better(Side one, Side other) {
    return one.compareTo(other) > 0 ? one : other;
  }

  private static boolean inPolygon(List<Stroke> rings, int lon, int lat) {
    Stroke shell = rings.getFirst();
    for (long turn = -3; turn <= 3; turn++) {
      // A polygon that only reaches the antimeridian has nothing on its other side.
      boolean reaches =
          (turn <= 0 || shell.east() > (2 * turn - 1) * HALF)
              && (turn >= 0 || shell.west() < (2 * turn + 1) * HALF)
              && (turn < 0 || shell.west() <= (2 * turn + 1) * HALF)
              && (turn > 0 || shell.east() >= (2 * turn - 1) * HALF);
      long x = lon + turn * 2 * HALF;
      boolean inside = reaches && inRing(shell, x, lat) != Side.OUT;
      for (int at = 1; at < rings.size() && rings.get(at).kind() == Stroke.Kind.HOLE; at++) {
        for (long holeTurn = -4; holeTurn <= 4; holeTurn++) {
          inside = inside && inRing(rings.get(at), lon + holeTurn * 2 * HALF, lat) != Side.IN;
        }
      }
      if (inside) {
        return true;
      }
    }
    return false;
  }

  /** Counts the edges above a point. One on an edge gets {@code EITHER}. */
  private static Side inRing(Stroke ring, long x, long y) {
    boolean odd = false;
    for (int at = 0; at < ring.corners(); at++) {
      long x1 = ring.lon(at) - x;
      long y1 = ring.lat(at) - y;
      long x2 = ring.lon((at + 1) % ring.corners()) - x;
      long y2 = ring.lat((at + 1) % ring.corners()) - y;
      if (Long.signum(x1) * Long.signum(x2) <= 0) {
        int turn = times(x1, y2).compareTo(times(x2, y1));
        if (turn == 0 && Long.signum(y1) * Long.signum(y2) <= 0) {
          return Side.EITHER;
        }
        odd ^= (x1 > 0) != (x2 > 0) && (turn > 0) == (x1 > 0);
      }
    }
    return odd ? Side.IN : Side.OUT;
  }

  private static BigInteger times(long one, long other) {
    return BigInteger.valueOf(one).multiply(BigInteger.valueOf(other));
  }

  private static Side nearLine(Stroke line, int lon, int lat) {
    if (line.corners() == 1) {
      double over = metres((double) line.lon(0), (double) line.lat(0), lon, lat) - line.metres();
      return over < -0.01 ? Side.IN : over > 0.01 ? Side.OUT : Side.EITHER;
    }
    Side best = Side.OUT;
    for (int at = 0; at + 1 < line.corners() && best != Side.IN; at++) {
      double[] leg = {
        (double) line.lon(at), (double) line.lat(at),
        (double) line.lon(at + 1), (double) line.lat(at + 1)
      };
      best = better(best, nearLeg(leg, line.metres(), lon, lat));
    }
    return best;
  }

  /** No point of a leg is further from its middle than half its length. */
  private static Side nearLeg(double[] leg, double radius, int lon, int lat) {
    double x = (leg[0] + leg[2]) / 2;
    double y = (leg[1] + leg[3]) / 2;
    double widest = leg[1] * leg[3] <= 0 ? 0 : Math.min(Math.abs(leg[1]), Math.abs(leg[3]));
    double half =
        EARTH_METRES
            / 2
            * radians(Math.hypot((leg[2] - leg[0]) * Math.cos(radians(widest)), leg[3] - leg[1]));
    double distance = metres(x, y, lon, lat);
    if (distance < radius * 0.999) {
      return Side.IN;
    }
    if (distance - half > radius * 1.001) {
      return Side.OUT;
    }
    if (half < radius * 2e-4) {
      return Side.EITHER;
    }
    Side first = nearLeg(new double[] {leg[0], leg[1], x, y}, radius, lon, lat);
    return first == Side.IN
        ? first
        : better(first, nearLeg(new double[] {x, y, leg[2], leg[3]}, radius, lon, lat));
  }

  /** Vincenty's form, which keeps its digits at every distance. */
  static double metres(double lon1, double lat1, double lon2, double lat2) {
    double across = radians(lon2 - lon1);
    double sin1 = Math.sin(radians(lat1));
    double cos1 = Math.cos(radians(lat1));
    double sin2 = Math.sin(radians(lat2));
    double cos2 = Math.cos(radians(lat2));
    return EARTH_METRES
        * Math.atan2(
            Math.hypot(cos2 * Math.sin(across), cos1 * sin2 - sin1 * cos2 * Math.cos(across)),
            sin1 * sin2 + cos1 * cos2 * Math.cos(across));
  }

  private static double radians(double e7) {
    return Math.toRadians(e7 / 1e7);
  }
}
