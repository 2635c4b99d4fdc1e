package io.gridfold.region;

import io.gridfold.env.Turn;

/**
 * All within a distance of a line whose legs are straight in degrees. A line of one corner makes a
 * circle. Distances are measured straight through space, where poles and the antimeridian are
 * nothing special. The line is a binary tree of chords, each with the most that the line strays
 * from it. Below the legs the tree is not stored, and ends where that is a small part of the
 * radius.
 */
final class Corridor implements Figure {
  private static final double EARTH_METRES = 6_371_008.8;

  /** The share of the radius by which a chord may stray, and yet stand for its piece of a leg. */
  private static final double TOLERANCE = 2e-4;

  /** A micrometre keeps the line itself inside, whatever the rounding. */
  private static final double GRACE = 1e-6 / EARTH_METRES;

  /** A walk gives way at each node with this many legs, or up to twice that. */
  private static final int TURN_LEGS = 64;

  private final Stroke line;
  private final Vector3[] corners;

  /** By node, for those of several legs. The children of node n are 2n and 2n + 1. */
  private final double[] strays;

  private final double angle;
  private final double reach;
  private final double tolerance;
  private final Extent bounds;

  Corridor(Stroke line) {
    this.line = line;
    angle = angle(line);
    reach = angle >= Math.PI ? 3 : chord(angle);
    double within = Math.min(angle, Math.PI);
    tolerance = Math.max(GRACE / 4, chord(within) - chord(within * (1 - TOLERANCE)));
    bounds = line.bounds();
    corners = new Vector3[line.corners()];
    for (int corner = 0; corner < corners.length; corner++) {
      corners[corner] = Vector3.at((double) line.lon(corner), (double) line.lat(corner));
    }
    strays = new double[2 * Integer.highestOneBit(corners.length)];
    measure(1, 0, corners.length - 1);
  }

  private static double angle(Stroke line) {
    return line.metres() / EARTH_METRES + GRACE;
  }

  private static double chord(double angle) {
    return 2 * StrictMath.sin(angle / 2);
  }

  static Stroke.Reach reach(Stroke line) {
    double angle = Math.min(Math.PI, angle(line) * (1 + 4 * TOLERANCE));
    long south = line.south() - units(angle);
    long north = line.north() + units(angle);
    long sideways = Extent.TURN;
    if (south > -Extent.POLE && north < Extent.POLE) {
      double lat = (double) Math.max(-line.south(), line.north()) * Vector3.RADIANS_A_UNIT;
      sideways = units(StrictMath.asin(Math.min(1, StrictMath.sin(angle) / StrictMath.cos(lat))));
    }
    return new Stroke.Reach(line.west() - sideways, south, line.east() + sideways, north);
  }

  private static long units(double radians) {
    return (long) (radians / Vector3.RADIANS_A_UNIT) + 2;
  }

  private double measure(int node, int from, int to) {
    if (to - from <= 1) {
      return stray(
          (double) line.lon(from), (double) line.lat(from),
          (double) line.lon(to), (double) line.lat(to));
    }
    int middle = (from + to) >>> 1;
    Vector3 bend =
        Vector3.nearest(corners[from].minus(corners[middle]), corners[to].minus(corners[middle]));
    strays[node] =
        bend.length()
            + Math.max(measure(2 * node, from, middle), measure(2 * node + 1, middle, to));
    return strays[node];
  }

  /** An eighth of a bound on the second derivative of a piece of a leg. */
  private static double stray(double lon1, double lat1, double lon2, double lat2) {
    double across = Math.abs(lon2 - lon1) * Vector3.RADIANS_A_UNIT;
    double up = Math.abs(lat2 - lat1) * Vector3.RADIANS_A_UNIT;
    double fromPole =
        Math.PI / 2 - Math.min(Math.abs(lat1), Math.abs(lat2)) * Vector3.RADIANS_A_UNIT;
    double cosLat = lat1 * lat2 <= 0 ? 1 : Math.clamp(fromPole, 0, 1);
    return (up * up + 2 * up * across + cosLat * across * across) / 8;
  }

  @Override
  public Extent bounds() {
    return bounds;
  }

  @Override
  public Overlap overlap(Extent cell) {
    Vicinity near = survey(cell, Vicinity.Purpose.CELL);
    return near.isCovered() ? Overlap.ALL : near.isTouched() ? Overlap.SOME : Overlap.NONE;
  }

  @Override
  public void keepWithin(Extent cell, Points points, long[] mask) {
    Vicinity near = survey(cell, Vicinity.Purpose.ROWS);
    if (!near.isCovered()) {
      long[] doubtful = new long[points.strips()];
      near.keep(points, mask, doubtful);
      points.settle(doubtful, this::holds, mask);
    }
  }

  private boolean holds(int lonE7, int latE7) {
    if (corners.length > 1) {
      return survey(Extent.of(lonE7, latE7), Vicinity.Purpose.POINT).isCovered();
    }
    Vector3 point = Vector3.at(lonE7, latE7);
    Vector3 centre = corners[0];
    // Near the far side of the Earth a chord hardly grows, so the antipode is measured from.
    return (angle < 2 || angle >= Math.PI)
        ? point.minus(centre).length() <= reach
        : point.minus(new Vector3(-centre.x(), -centre.y(), -centre.z())).length()
            >= chord(Math.PI - angle);
  }

  private Vicinity survey(Extent cell, Vicinity.Purpose purpose) {
    var near = new Vicinity(cell, reach, purpose);
    int last = corners.length - 1;
    visit(near, 1, 0, near.local(corners[0]), last, near.local(corners[last]));
    return near;
  }

  private void visit(Vicinity near, int node, int from, Vector3 start, int to, Vector3 end) {
    if (to - from <= 1) {
      visitLeg(near, from, to, 0, start, 1, end);
    } else if (near.wantsHalves(start, end, strays[node])) {
      if ((to - from) / TURN_LEGS == 1) {
        Turn.giveWay();
      }
      int middle = (from + to) >>> 1;
      Vector3 bend = near.local(corners[middle]);
      visit(near, 2 * node, from, start, middle, bend);
      visit(near, 2 * node + 1, middle, bend, to, end);
    }
  }

  /** Visits the piece between two shares of the leg from one corner to another. */
  private void visitLeg(
      Vicinity near, int from, int to, double first, Vector3 start, double last, Vector3 end) {
    double lon = (double) line.lon(from);
    double lat = (double) line.lat(from);
    double across = (double) line.lon(to) - lon;
    double up = (double) line.lat(to) - lat;
    double stray =
        stray(lon + first * across, lat + first * up, lon + last * across, lat + last * up);
    if (near.wantsHalves(start, end, stray < tolerance ? 0 : stray)) {
      double middle = (first + last) / 2;
      Vector3 bend = near.local(Vector3.at(lon + middle * across, lat + middle * up));
      visitLeg(near, from, to, first, start, middle, bend);
      visitLeg(near, from, to, middle, bend, last, end);
    }
  }
}
