package io.gridfold.region;

import io.gridfold.kernel.Kernels;
import org.locationtech.jts.geom.Envelope;

/** A rectangle of positions, in 1e-7 degrees, that includes its edges. */
public record Extent(int west, int south, int east, int north) {
  public static final int HALF_TURN = 1_800_000_000;
  public static final long TURN = 2L * HALF_TURN;
  public static final int POLE = 900_000_000;

  /** How many whole turns a longitude lies past 180 or -180, which both stay as they are. */
  public static long turns(long lonE7) {
    return Long.signum(lonE7) * Math.ceilDiv(Math.abs(lonE7) - HALF_TURN, TURN);
  }

  /** What lies between two longitudes of any size: all longitudes, if they wrap differently. */
  static Extent wrapping(long west, long south, long east, long north) {
    boolean whole = turns(west) != turns(east);
    long shift = turns(west) * TURN;
    return new Extent(
        whole ? -HALF_TURN : (int) (west - shift),
        (int) Math.max(south, -POLE),
        whole ? HALF_TURN : (int) (east - shift),
        (int) Math.min(north, POLE));
  }

  static Extent of(int lonE7, int latE7) {
    return new Extent(lonE7, latE7, lonE7, latE7);
  }

  public boolean contains(int lonE7, int latE7) {
    return lonE7 >= west && lonE7 <= east && latE7 >= south && latE7 <= north;
  }

  /** Whether no side of another reaches beyond this. */
  public boolean contains(Extent other) {
    return other.west >= west && other.east <= east && other.south >= south && other.north <= north;
  }

  public boolean overlaps(Extent other) {
    return west <= other.east && other.west <= east && south <= other.north && other.south <= north;
  }

  public Extent union(Extent other) {
    return new Extent(
        Math.min(west, other.west),
        Math.min(south, other.south),
        Math.max(east, other.east),
        Math.max(north, other.north));
  }

  public Extent intersect(Extent other) {
    return new Extent(
        Math.max(west, other.west),
        Math.max(south, other.south),
        Math.min(east, other.east),
        Math.min(north, other.north));
  }

  public int middleLon() {
    return (int) (((long) west + east) >> 1);
  }

  public int middleLat() {
    return (south + north) >> 1;
  }

  /** No position in it is further than this from the middle longitude. */
  long halfWidth() {
    return (long) east - middleLon();
  }

  long halfHeight() {
    return (long) north - middleLat();
  }

  Envelope envelope() {
    return new Envelope(west, east, south, north);
  }

  /** Drops the masked rows that lie outside, and says whether any is left. */
  public boolean keep(Points points, long[] mask) {
    return Kernels.rows()
        .keepWithin(
            points.lonsE7, points.latsE7, 0, points.strips(), west, south, east, north, mask);
  }
}
