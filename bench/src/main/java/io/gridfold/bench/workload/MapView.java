package io.gridfold.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** What a map page of 1,280 by 800 pixels shows: some pieces of the last ten minutes. */
public record MapView(int level, List<Piece> pieces) {
  private static final long STEP_MILLIS = 60_000;
  private static final int WIDTH_PIXELS = 1_280;
  private static final int HEIGHT_PIXELS = 800;
  private static final int WIDEST_ZOOM = 10;
  private static final int CLOSEST_ZOOM = 15;
  private static final int LEVEL_OF_ZOOM_0 = 25;
  private static final Box WORLD = Box.EVERYWHERE;

  /** A piece's column and row. */
  public record Piece(long x, long y) {}

  /** A view from 4 to 120 km across, centred where some car is. */
  public static MapView random(World world, long nowMillis, RandomGenerator random) {
    var place = new Car(world, random.nextInt(Integer.MAX_VALUE)).at(nowMillis);
    int zoom = random.nextInt(WIDEST_ZOOM, CLOSEST_ZOOM + 1);
    int level = LEVEL_OF_ZOOM_0 - zoom;
    double pixelMetres = 3.6e9 / (256L << zoom) / Box.lonE7PerMetre(place.latE7());
    Box box =
        Box.around(
            place.latE7(), place.lonE7(), WIDTH_PIXELS * pixelMetres, HEIGHT_PIXELS * pixelMetres);
    var pieces = new ArrayList<Piece>();
    for (long y = y(level, box.southE7()); y <= y(level, box.northE7()); y++) {
      for (long x = x(level, box.westE7()); x <= x(level, box.eastE7()); x++) {
        pieces.add(new Piece(x, y));
      }
    }
    return new MapView(level, pieces);
  }

  private static long x(int level, long lonE7) {
    return (lonE7 - WORLD.westE7()) / (192L << level);
  }

  private static long y(int level, long latE7) {
    return (latE7 - WORLD.southE7()) / (128L << level);
  }

  public String endpoint() {
    return pieces.stream()
        .map(piece -> piece.x + "_" + piece.y)
        .collect(
            Collectors.joining(
                ",", "pieces?format=packed&window=10m&level=" + level + "&pieces=", ""));
  }

  /** The heat map that one of its pieces must equal. That ends within the next step. */
  public Query heatMap(int index) {
    long west = WORLD.westE7() + pieces.get(index).x * (192L << level);
    long south = WORLD.southE7() + pieces.get(index).y * (128L << level);
    var box =
        new Box(
            (int) west,
            (int) south,
            (int) (west + (192L << level) - 1),
            (int) (south + (128L << level) - 1));
    return new Query(box, Query.Size.DISTRICT, true, 11 * STEP_MILLIS, 1, -STEP_MILLIS / 2, true);
  }
}
