package io.gridfold.http.text;

import static io.gridfold.input.text.BadInputException.quote;
import static io.gridfold.region.Extent.HALF_TURN;
import static io.gridfold.region.Extent.POLE;
import static io.gridfold.region.Extent.TURN;

import io.gridfold.input.row.Fence;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Decimals;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.region.Extent;
import io.gridfold.region.Region;
import io.gridfold.region.Stroke;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code bbox}: a place that includes its edges, in 1e-7 degrees.
 *
 * @param westE7 from -180 to 180 degrees
 * @param eastE7 never less than {@code westE7}, so it is past 180 if the area crosses the
 *     antimeridian
 * @param crosses whether the area goes on from -180 after it has reached 180
 */
public record Area(long westE7, int southE7, long eastE7, int northE7, boolean crosses)
    implements Place, Fence {
  private static final long SWAPPED_BELOW_E7 = 300_000_000;
  private static final String ORDER = "west,south,east,north";

  public static final Area EVERYWHERE = new Area(-HALF_TURN, -POLE, HALF_TURN, POLE, false);

  public static Area parse(@Nullable String bbox) {
    return parse("bbox", bbox);
  }

  /** The same for a parameter of another name. */
  public static Area parse(String name, @Nullable String bbox) {
    if (bbox == null) {
      return EVERYWHERE;
    }
    String[] edges = bbox.split(",", -1);
    if (edges.length != 4) {
      throw HttpError.badRequest(
          name + " must be four numbers, " + ORDER + ", but got " + quote(bbox));
    }
    long west = degrees(name, edges[0]);
    int south = latitude(name, edges[1]);
    long east = degrees(name, edges[2]);
    int north = latitude(name, edges[3]);
    if (south > north) {
      throw HttpError.badRequest(name + " has its south above its north; the order is " + ORDER);
    }
    if (west > east && west - east < SWAPPED_BELOW_E7) {
      throw HttpError.badRequest(
          name
              + " has its west just east of its east; swap them, or add 360 to east if the rest of"
              + " the world is meant. The order is "
              + ORDER);
    }
    return of(west, south, east, north);
  }

  public static Area of(Extent place) {
    return new Area(place.west(), place.south(), place.east(), place.north(), false);
  }

  /** Takes longitudes of any size. */
  static Area of(long west, int south, long east, int north) {
    long start = wrap(west);
    if (east - west >= TURN) {
      return new Area(start, south, start + east - west, north, true);
    }
    boolean crosses = start > wrap(east);
    return new Area(start, south, wrap(east) + (crosses ? TURN : 0), north, crosses);
  }

  /** Moves by as few turns as it takes, so that 180 and -180 both stay as they are. */
  private static long wrap(long lonE7) {
    return lonE7 - Extent.turns(lonE7) * TURN;
  }

  private static int latitude(String name, String text) {
    long latE7 = degrees(name, text);
    if (Math.abs(latE7) > POLE) {
      throw HttpError.badRequest(
          name
              + " has the latitude "
              + quote(text)
              + ", which is past 90; the order is longitude first: "
              + ORDER);
    }
    return (int) latE7;
  }

  private static long degrees(String name, String text) {
    try {
      return Decimals.parse(text, Decimals.DEGREE_SCALE);
    } catch (BadInputException e) {
      throw HttpError.badRequest(name + ": " + e.getMessage());
    }
  }

  /** West, south, east and north, in degrees. */
  public List<String> edges() {
    return LongStream.of(westE7, southE7, eastE7, northE7).mapToObj(Decimals::degrees).toList();
  }

  @Override
  public boolean isInside(Area outer) {
    return outer.holds(this);
  }

  public boolean holds(Area inner) {
    return holds(inner.westE7, inner.southE7, inner.eastE7, inner.northE7, inner.crosses);
  }

  public boolean holds(Box box) {
    return holds(of(box.extent()));
  }

  public boolean holds(Rows rows) {
    for (int row = 0; row < rows.size(); row++) {
      if (!holds(rows, row)) {
        return false;
      }
    }
    return true;
  }

  public boolean holds(Rows rows, int row) {
    return holds(rows.latE7()[row], rows.lonE7()[row]);
  }

  @Override
  public boolean holds(int latE7, int lonE7) {
    return holds(lonE7, latE7, lonE7, latE7, false);
  }

  @Override
  public String fault() {
    return "the position is outside this token's area, which is " + String.join(",", edges());
  }

  public boolean holds(Region region) {
    Extent box = region.bounds();
    // Those bounds have all longitudes if the region has a part on each side of the antimeridian.
    return holds(of(box))
        || region.strokes().stream()
            .filter(stroke -> stroke.kind() != Stroke.Kind.HOLE)
            .map(Stroke::reach)
            .allMatch(reach -> holds(of(reach.west(), box.south(), reach.east(), box.north())));
  }

  private boolean holds(long west, int south, long east, int north, boolean across) {
    if (south < southE7 || north > northE7 || (across && !crosses)) {
      return false;
    }
    return eastE7 - westE7 >= TURN
        || (west >= westE7 && east <= eastE7)
        || (crosses && east + TURN <= eastE7);
  }

  /** The area as boxes of the store. */
  public List<Box> boxes(TimeRange range) {
    return during(range.edges()).stream().map(Buckets::bounds).toList();
  }

  /** One cell of {@link #divide}, up to its eastern and northern lines. */
  public Area cell(int column, int columns, int row, int rows) {
    long west = lonEdge(column, columns);
    long east = Math.min(lonEdge(column + 1, columns), Math.min(eastE7, westE7 + TURN));
    long shift = west >= HALF_TURN && east > HALF_TURN ? TURN : 0;
    return new Area(
        west - shift,
        (int) edge(southE7, northE7, row, rows),
        east - shift,
        (int) Math.min(edge(southE7, northE7, row + 1, rows), northE7),
        east - shift > HALF_TURN);
  }

  /** The area as one bucket for each span of time. */
  public List<Buckets> during(long[] timeEdgesMillis) {
    return divide(1, 1, timeEdgesMillis);
  }

  /**
   * Divides the area evenly. There is a second part, with the same buckets, for what lies east of
   * the antimeridian. In an area wider than the world, a reading counts where it first appears.
   */
  public List<Buckets> divide(int columns, int rows, long[] timeEdgesMillis) {
    int[] latEdges = new int[rows + 1];
    Arrays.setAll(latEdges, row -> (int) edge(southE7, northE7, row, rows));
    int[] lonEdges = new int[columns + 1];
    Arrays.setAll(lonEdges, column -> (int) Math.min(lonEdge(column, columns), HALF_TURN + 1));
    var near = new Buckets(lonEdges, latEdges, timeEdgesMillis);
    if (!crosses || westE7 == -HALF_TURN) {
      return List.of(near);
    }
    int[] farEdges = new int[columns + 1];
    Arrays.setAll(
        farEdges, column -> (int) Math.clamp(lonEdge(column, columns) - TURN, -HALF_TURN, westE7));
    return List.of(near, new Buckets(farEdges, latEdges, timeEdgesMillis));
  }

  private long lonEdge(int column, int columns) {
    return edge(westE7, eastE7, column, columns);
  }

  /** The first whole unit on or after a line, so a reading on an inner line goes east or north. */
  private static long edge(long low, long high, int line, int intervals) {
    long width = high - low;
    return line == intervals
        ? high + 1
        : low + width / intervals * line + Math.ceilDiv(width % intervals * line, intervals);
  }
}
