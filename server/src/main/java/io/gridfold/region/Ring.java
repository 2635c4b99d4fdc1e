package io.gridfold.region;

import io.gridfold.env.Turn;
import org.locationtech.jts.algorithm.RayCrossingCounter;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Location;

/**
 * What a closed line of straight edges holds, by the even-odd rule: a point is inside if a ray to
 * the east crosses an odd number of edges. A binary tree holds the bounds of runs of edges. A run
 * that lies east of a cell is crossed just as its chord is, so a cell costs the logarithm of the
 * corners, and the edges that come near it.
 */
final class Ring implements Figure {
  private static final int LEAF_EDGES = 4;

  /** A walk gives way at each node with this many edges, or up to twice that. */
  private static final int TURN_EDGES = 512;

  /** Takes the chords that a ray from a cell may meet. Returns whether it wants more. */
  interface Chords {
    boolean add(double lon1, double lat1, double lon2, double lat2);
  }

  /** Whole numbers of 1e-7 degrees. The last corner repeats the first. */
  private final double[] lons;

  private final double[] lats;

  /** West, south, east and north of each node. The children of node n are 2n and 2n + 1. */
  private final double[] tree;

  private final int edges;
  private final boolean holdsItsEdges;
  private final Extent bounds;

  /** The ring of a stroke's corners, moved west by a shift. */
  Ring(Stroke stroke, long shiftE7, boolean holdsItsEdges) {
    this.holdsItsEdges = holdsItsEdges;
    edges = stroke.corners();
    lons = new double[edges + 1];
    lats = new double[edges + 1];
    for (int corner = 0; corner <= edges; corner++) {
      lons[corner] = (double) (stroke.lon(corner % edges) - shiftE7);
      lats[corner] = (double) stroke.lat(corner % edges);
    }
    tree = new double[4 * 4 * Integer.highestOneBit(Math.ceilDiv(edges, LEAF_EDGES))];
    build(1, 0, edges);
    bounds =
        new Extent(
            (int) Math.max(tree[4], -Extent.HALF_TURN),
            (int) tree[5],
            (int) Math.min(tree[6], Extent.HALF_TURN),
            (int) tree[7]);
  }

  private void build(int node, int from, int to) {
    int at = 4 * node;
    tree[at] = lons[from];
    tree[at + 1] = lats[from];
    tree[at + 2] = lons[from];
    tree[at + 3] = lats[from];
    if (to - from <= LEAF_EDGES) {
      for (int corner = from + 1; corner <= to; corner++) {
        cover(at, lons[corner], lats[corner]);
      }
      return;
    }
    build(2 * node, from, (from + to) >>> 1);
    build(2 * node + 1, (from + to) >>> 1, to);
    for (int corner = 2 * at; corner < 2 * at + 8; corner += 2) {
      cover(at, tree[corner], tree[corner + 1]);
    }
  }

  private void cover(int at, double lon, double lat) {
    tree[at] = Math.min(tree[at], lon);
    tree[at + 1] = Math.min(tree[at + 1], lat);
    tree[at + 2] = Math.max(tree[at + 2], lon);
    tree[at + 3] = Math.max(tree[at + 3], lat);
  }

  @Override
  public Extent bounds() {
    return bounds;
  }

  @Override
  public Overlap overlap(Extent cell) {
    var crossings = new Crossings(cell, false);
    if (!visit(cell, 1, 0, edges, crossings)) {
      return Overlap.SOME;
    }
    return crossings.isOddInTheSouth() ? Overlap.ALL : Overlap.NONE;
  }

  @Override
  public void keepWithin(Extent cell, Points points, long[] mask) {
    var crossings = new Crossings(cell, true);
    long[] doubtful = new long[points.strips()];
    if (visit(cell, 1, 0, edges, crossings)) {
      crossings.keep(points, mask, doubtful);
    } else {
      System.arraycopy(mask, 0, doubtful, 0, doubtful.length);
    }
    points.settle(doubtful, this::holds, mask);
  }

  private boolean holds(int lonE7, int latE7) {
    var ray = new RayCrossingCounter(new Coordinate(lonE7, latE7));
    Chords counter =
        (lon1, lat1, lon2, lat2) -> {
          ray.countSegment(new Coordinate(lon1, lat1), new Coordinate(lon2, lat2));
          return !ray.isOnSegment();
        };
    visit(Extent.of(lonE7, latE7), 1, 0, edges, counter);
    return ray.isOnSegment() ? holdsItsEdges : ray.getLocation() == Location.INTERIOR;
  }

  /** Returns false if the taker gave up. */
  private boolean visit(Extent cell, int node, int from, int to, Chords taker) {
    int at = 4 * node;
    if (tree[at + 2] < cell.west() || tree[at + 3] < cell.south() || tree[at + 1] > cell.north()) {
      return true;
    }
    if (tree[at] > cell.east()) {
      return taker.add(lons[from], lats[from], lons[to], lats[to]);
    }
    if ((to - from) / TURN_EDGES == 1) {
      Turn.giveWay();
    }
    if (to - from > LEAF_EDGES) {
      int middle = (from + to) >>> 1;
      return visit(cell, 2 * node, from, middle, taker)
          && visit(cell, 2 * node + 1, middle, to, taker);
    }
    for (int edge = from; edge < to; edge++) {
      if (!taker.add(lons[edge], lats[edge], lons[edge + 1], lats[edge + 1])) {
        return false;
      }
    }
    return true;
  }
}
