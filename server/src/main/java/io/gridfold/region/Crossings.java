package io.gridfold.region;

import io.gridfold.kernel.Kernels;
import java.util.Arrays;

/**
 * The few edges of a ring that decide about the rows of one cell. A row's ray crosses an edge if
 * its latitude is between the edge's two, and a linear function of its position is negative. That
 * function is scaled so that its rounding error is below 1, and a row that gets less is doubtful.
 * One thread uses it.
 */
final class Crossings implements Ring.Chords {
  /** With more edges than this, asking the tree for each row is quicker. */
  private static final int MOST_EDGES = 512;

  /** Eight times the rounding of a float. */
  private static final double ROUNDING = 0x1p-21;

  private static final int[] NO_LATS = {};
  private static final float[] NO_TERMS = {};

  private final Extent cell;
  private final boolean forRows;

  /** For each edge, the latitudes of its ends. */
  private int[] lats = NO_LATS;

  /**
   * For each edge, the factors of longitude and latitude from the cell's middle, and a constant.
   */
  private float[] terms = NO_TERMS;

  private int size;
  private boolean odd;
  private boolean lastIsEastern;

  /** Unless it is {@code forRows}, it gives up at the first edge that touches the cell. */
  Crossings(Extent cell, boolean forRows) {
    this.cell = cell;
    this.forRows = forRows;
  }

  @Override
  public boolean add(double lon1, double lat1, double lon2, double lat2) {
    if ((lon1 < cell.west() && lon2 < cell.west())
        || (lat1 < cell.south() && lat2 < cell.south())
        || (lat1 > cell.north() && lat2 > cell.north())) {
      return true;
    }
    if (lon1 > cell.east() && lon2 > cell.east()) {
      return addEastern((int) lat1, (int) lat2);
    }
    double perLon = Math.abs(lat2 - lat1);
    double perLat = lat2 > lat1 ? lon1 - lon2 : lon2 - lon1;
    double ofLon = perLon * (cell.middleLon() - lon1);
    double ofLat = perLat * (cell.middleLat() - lat1);
    double middle = ofLon + ofLat;
    double spread =
        perLon * (double) cell.halfWidth() + Math.abs(perLat) * (double) cell.halfHeight();
    double error =
        1 + ROUNDING * (spread + Math.abs(middle)) + 0x1p-50 * (Math.abs(ofLon) + Math.abs(ofLat));
    if (Math.abs(middle) > spread + error) {
      return middle > 0 || addEastern((int) lat1, (int) lat2);
    }
    if (!forRows) {
      return false;
    }
    lastIsEastern = false;
    return push((int) lat1, (int) lat2, perLon / error, perLat / error, middle / error);
  }

  /** Adds an edge that every ray between its latitudes crosses. */
  private boolean addEastern(int lat1, int lat2) {
    int from = Math.clamp(lat1, cell.south(), cell.north() + 1);
    int to = Math.clamp(lat2, cell.south(), cell.north() + 1);
    if (!forRows || from == to || Math.abs(to - from) > cell.north() - cell.south()) {
      odd ^= (from == cell.south()) != (to == cell.south());
      return true;
    }
    if (lastIsEastern && lats[2 * size - 1] == from) {
      lats[2 * size - 1] = to;
      return true;
    }
    lastIsEastern = true;
    return push(from, to, 0, 0, -2);
  }

  private boolean push(int lat1, int lat2, double perLon, double perLat, double middle) {
    if (2 * size == lats.length) {
      lats = Arrays.copyOf(lats, 2 * (4 * size + 6));
      terms = Arrays.copyOf(terms, 3 * (4 * size + 6));
    }
    lats[2 * size] = lat1;
    lats[2 * size + 1] = lat2;
    terms[3 * size] = (float) perLon;
    terms[3 * size + 1] = (float) perLat;
    terms[3 * size + 2] = (float) middle;
    return ++size <= MOST_EDGES;
  }

  /** Whether the cell's southern side is inside, for a cell that no edge touches. */
  boolean isOddInTheSouth() {
    return odd;
  }

  /** Drops the masked rows that are outside, and names those that are too close to call. */
  void keep(Points points, long[] mask, long[] doubtful) {
    for (int strip = 0; strip < points.strips(); strip++) {
      if (mask[strip] != 0) {
        Kernels.regions()
            .keepInRing(
                points.lonsE7,
                points.latsE7,
                strip,
                cell.middleLon(),
                cell.middleLat(),
                lats,
                terms,
                size,
                odd,
                mask,
                doubtful);
      }
    }
  }
}
