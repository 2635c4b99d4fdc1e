package io.gridfold.region;

import io.gridfold.kernel.Kernels;
import io.gridfold.kernel.RegionKernels;
import java.util.Arrays;

/**
 * The chords of a corridor whose reach ends in one cell. They are seen from the cell's middle, with
 * x to the east, y to the north and z up, where numbers are small enough for floats. One thread
 * uses it.
 */
final class Vicinity {
  /** What is to be decided. */
  enum Purpose {
    CELL,
    ROWS,
    /** The cell is one point, and this is the exact test. */
    POINT
  }

  /** More than doubles can be off by, for points on the sphere. */
  private static final double SLACK = 2e-14;

  /** Sixteen times the rounding of a float. */
  private static final double ROUNDING = 0x1p-20;

  /** With more chords than this, asking the tree for each row is quicker. */
  private static final int MOST_CHORDS = 1024;

  private static final int TERMS = RegionKernels.CHORD_TERMS;
  private static final float[] NO_CHORDS = {};

  private final Extent cell;
  private final double reach;
  private final Purpose purpose;
  private final double sinLon;
  private final double cosLon;
  private final double sinLat;
  private final double cosLat;

  /** How far the cell's points can be from its middle, along each axis. */
  private final double farX;

  private final double farY;
  private final double farZ;

  /** A chord that strays less than this is not halved. */
  private final double fine;

  /** For each chord: its start, the way to its end, and the inverse of that way's square. */
  private float[] chords = NO_CHORDS;

  private int size;
  private boolean covered;

  /** How far a distance that is worked out in floats can be off. */
  private double doubt;

  Vicinity(Extent cell, double reach, Purpose purpose) {
    this.cell = cell;
    this.reach = reach;
    this.purpose = purpose;
    double lon = cell.middleLon() * Vector3.RADIANS_A_UNIT;
    double lat = cell.middleLat() * Vector3.RADIANS_A_UNIT;
    boolean exact = purpose == Purpose.POINT;
    sinLon = exact ? StrictMath.sin(lon) : Math.sin(lon);
    cosLon = exact ? StrictMath.cos(lon) : Math.cos(lon);
    sinLat = exact ? StrictMath.sin(lat) : Math.sin(lat);
    cosLat = exact ? StrictMath.cos(lat) : Math.cos(lat);
    double across = (double) cell.halfWidth() * Vector3.RADIANS_A_UNIT;
    double up = (double) cell.halfHeight() * Vector3.RADIANS_A_UNIT;
    farX = Math.min(1, cosLat + up) * across;
    farY = up + farX * across * Math.abs(sinLat) / 2;
    farZ = (up * up + farX * across * cosLat) / 2;
    fine = purpose == Purpose.CELL ? (farX + farY) / 8 : Math.min(farX + farY, reach) / 1024;
  }

  Vector3 local(Vector3 point) {
    double outward = point.x() * cosLon + point.y() * sinLon;
    return new Vector3(
        point.y() * cosLon - point.x() * sinLon,
        point.z() * cosLat - outward * sinLat,
        point.z() * sinLat + outward * cosLat - 1);
  }

  /** Takes a chord from which the line strays so far at most, or asks for its halves instead. */
  boolean wantsHalves(Vector3 start, Vector3 end, double stray) {
    if (covered || size > (purpose == Purpose.CELL ? 0 : MOST_CHORDS)) {
      return false;
    }
    Vector3 nearest = Vector3.nearest(start, end);
    double distance = nearest.length();
    if (purpose == Purpose.POINT && stray == 0) {
      covered = distance <= reach;
      return false;
    }
    double x = Math.abs(nearest.x());
    double y = Math.abs(nearest.y());
    double z = Math.abs(nearest.z());
    // The distance to a chord is convex, so it falls no faster than it does at the middle.
    if ((distance - stray - reach - SLACK) * distance > x * farX + y * farY + z * farZ) {
      return false;
    }
    if (new Vector3(x + farX, y + farY, z + farZ).length() + stray + SLACK < reach) {
      covered = true;
      return false;
    }
    if (stray > fine) {
      return true;
    }
    if (purpose == Purpose.ROWS) {
      remember(start, end.minus(start), stray);
    }
    size++;
    return false;
  }

  private void remember(Vector3 start, Vector3 way, double stray) {
    int at = TERMS * size;
    if (at == chords.length) {
      chords = Arrays.copyOf(chords, 4 * at + 4 * TERMS);
    }
    double length = way.length();
    chords[at] = (float) start.x();
    chords[at + 1] = (float) start.y();
    chords[at + 2] = (float) start.z();
    chords[at + 3] = (float) way.x();
    chords[at + 4] = (float) way.y();
    chords[at + 5] = (float) way.z();
    chords[at + 6] = length < SLACK ? 0 : (float) (1 / (length * length));
    doubt = Math.max(doubt, stray + ROUNDING * (start.length() + length + farX + farY + farZ));
  }

  boolean isCovered() {
    return covered;
  }

  boolean isTouched() {
    return size > 0;
  }

  /** Drops the masked rows that are outside, and names those that are too close to call. */
  void keep(Points points, long[] mask, long[] doubtful) {
    // A row's place comes from a series that ends with the squares.
    double span = (double) (cell.halfWidth() + cell.halfHeight()) * Vector3.RADIANS_A_UNIT;
    double margin = doubt + span * span * span + ROUNDING * reach + 4 * SLACK;
    int surelyIn = size > MOST_CHORDS ? 0 : square(Math.max(0, reach - margin));
    int maybeIn = size > MOST_CHORDS ? Integer.MAX_VALUE : square(reach + margin);
    float[] frame = {(float) Vector3.RADIANS_A_UNIT, (float) sinLat, (float) cosLat};
    for (int strip = 0; strip < points.strips(); strip++) {
      if (mask[strip] != 0) {
        Kernels.regions()
            .keepNearChords(
                points.lonsE7,
                points.latsE7,
                strip,
                cell.middleLon(),
                cell.middleLat(),
                frame,
                chords,
                size,
                surelyIn,
                maybeIn,
                mask,
                doubtful);
      }
    }
  }

  /** As bits, which compare as the floats do. */
  private static int square(double distance) {
    return Float.floatToRawIntBits((float) (distance * distance));
  }
}
