package io.gridfold.bench.workload;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A polygon, a circle or a corridor, far from the poles and the antimeridian. Any thread may use
 * it.
 */
public final class Outline {
  /** Where a reading lies. The API lets one that is very near a round edge fall on either side. */
  public enum Side {
    OUT,
    EITHER,
    IN
  }

  private static final double EARTH_METRES = 6_371_008.8;
  private static final double METRES_A_UNIT = EARTH_METRES * Math.PI / 1.8e9;
  private static final int BANDS = 64;

  private final int[] lonsE7;
  private final int[] latsE7;
  private final int metres;
  private final Box box;

  /** For each band of latitude, the polygon's edges that reach into it. Only the check needs it. */
  private volatile int[][] edgesByBand = {};

  /** A ring if it has no metres, and otherwise all so near a point or a line. */
  Outline(int[] lonsE7, int[] latsE7, int metres) {
    this.lonsE7 = lonsE7;
    this.latsE7 = latsE7;
    this.metres = metres;
    var lons = Arrays.stream(lonsE7).summaryStatistics();
    var lats = Arrays.stream(latsE7).summaryStatistics();
    int up = (int) (1.01 * metres / METRES_A_UNIT);
    int across = (int) (up / Math.cos(radians(lats.getMax() + up)));
    box =
        new Box(
            lons.getMin() - across, lats.getMin() - up, lons.getMax() + across, lats.getMax() + up);
  }

  /** It holds nothing outside this. */
  public Box box() {
    return box;
  }

  /** Longitude and latitude in turn. */
  public long[] cornersE7() {
    return IntStream.range(0, 2 * lonsE7.length)
        .mapToLong(at -> (at % 2 == 0 ? lonsE7 : latsE7)[at / 2])
        .toArray();
  }

  /** None for a polygon. */
  public int metres() {
    return metres;
  }

  public boolean fitsAUrl() {
    return metres == 0 || lonsE7.length == 1;
  }

  /** The name of its parameter, if it {@link #fitsAUrl}. */
  public String parameter() {
    return metres == 0 ? "polygon" : "circle";
  }

  /** That parameter's value. */
  public String numbers() {
    var text = new StringBuilder(24 * lonsE7.length);
    for (int corner = 0; corner < lonsE7.length; corner++) {
      appendCorner(text.append(corner == 0 ? "" : ","), corner);
    }
    return (metres == 0 ? text : text.append(',').append(metres)).toString();
  }

  /** A polygon or a corridor as a GeoJSON feature. */
  public String feature() {
    return feature(null);
  }

  /** The same with a direction of its own, if it is a line. */
  public String feature(@Nullable Direction way) {
    boolean ring = metres == 0;
    String where = way == null ? "" : ",\"where\":\"" + way.where() + '"';
    var text = new StringBuilder("{\"type\":\"Feature\",\"properties\":");
    text.append(ring ? "{}" : "{\"radius\":" + metres + where + "}")
        .append(",\"geometry\":{\"type\":");
    text.append(ring ? "\"Polygon\",\"coordinates\":[[" : "\"LineString\",\"coordinates\":[");
    for (int corner = 0; corner < lonsE7.length + (ring ? 1 : 0); corner++) {
      appendCorner(text.append(corner == 0 ? "[" : ",["), corner % lonsE7.length).append(']');
    }
    return text.append(ring ? "]]}}" : "]}}").toString();
  }

  private StringBuilder appendCorner(StringBuilder text, int corner) {
    return text.append(lonsE7[corner] / 1e7).append(',').append(latsE7[corner] / 1e7);
  }

  /** For a position in its {@link #box}. */
  public Side side(int latE7, int lonE7) {
    if (metres == 0) {
      return inRing(latE7, lonE7) ? Side.IN : Side.OUT;
    }
    boolean circle = lonsE7.length == 1;
    double over = (circle ? fromCentre(latE7, lonE7) : fromLine(latE7, lonE7)) - metres;
    return Math.abs(over) <= (circle ? 0.01 : metres / 1e3)
        ? Side.EITHER
        : over < 0 ? Side.IN : Side.OUT;
  }

  private boolean inRing(int latE7, int lonE7) {
    if (edgesByBand.length == 0) {
      edgesByBand = IntStream.range(0, BANDS).mapToObj(this::edgesIn).toArray(int[][]::new);
    }
    boolean odd = false;
    for (int edge : edgesByBand[band(latE7)]) {
      int next = (edge + 1) % lonsE7.length;
      long x1 = (long) lonsE7[edge] - lonE7;
      long y1 = (long) latsE7[edge] - latE7;
      long x2 = (long) lonsE7[next] - lonE7;
      long y2 = (long) latsE7[next] - latE7;
      long turn = x1 * y2 - x2 * y1;
      if (turn == 0 && x1 * x2 <= 0 && y1 * y2 <= 0) {
        return true;
      }
      odd ^= (y1 > 0) != (y2 > 0) && (turn > 0) == (y2 > 0);
    }
    return odd;
  }

  private int[] edgesIn(int band) {
    return IntStream.range(0, latsE7.length)
        .filter(edge ->
            (band(latsE7[edge]) - band) * (band(latsE7[(edge + 1) % latsE7.length]) - band) <= 0)
        .toArray();
  }

  private int band(long latE7) {
    return (int) ((latE7 - box.southE7()) * BANDS / (box.northE7() - box.southE7() + 1));
  }

  private double fromCentre(int latE7, int lonE7) {
    double up = Math.sin(radians(latE7 - latsE7[0]) / 2);
    double across = Math.sin(radians(lonE7 - lonsE7[0]) / 2);
    double cosines = Math.cos(radians(latE7)) * Math.cos(radians(latsE7[0]));
    return 2 * EARTH_METRES * Math.asin(Math.sqrt(up * up + cosines * across * across));
  }

  /** Within a road's width of a position the Earth is flat, to a hundred thousandth. */
  private double fromLine(int latE7, int lonE7) {
    double squeeze = Math.cos(radians(latE7));
    double least = Double.MAX_VALUE;
    for (int leg = 0; leg + 1 < lonsE7.length; leg++) {
      double x = (lonE7 - lonsE7[leg]) * squeeze;
      double y = latE7 - latsE7[leg];
      double wayX = (lonsE7[leg + 1] - lonsE7[leg]) * squeeze;
      double wayY = latsE7[leg + 1] - latsE7[leg];
      double share = Math.clamp((x * wayX + y * wayY) / (wayX * wayX + wayY * wayY), 0, 1);
      x -= share * wayX;
      y -= share * wayY;
      least = Math.min(least, x * x + y * y);
    }
    return Math.sqrt(least) * METRES_A_UNIT;
  }

  private static double radians(int e7) {
    return Math.toRadians(e7 / 1e7);
  }

  @Override
  public String toString() {
    return fitsAUrl() ? parameter() + "=" + numbers() : feature();
  }

  /** For a line, the readings that head its way. Null for any other outline. */
  public @Nullable Direction direction() {
    int last = lonsE7.length - 1;
    if (metres == 0 || last == 0) {
      return null;
    }
    double east = (lonsE7[last] - lonsE7[0]) / Box.lonE7PerMetre(latsE7[0]);
    double north = (latsE7[last] - latsE7[0]) / Box.LAT_E7_PER_METRE;
    return Direction.around((int) Math.toDegrees(Math.atan2(east, north)));
  }
}
