package io.gridfold.bench.workload;

import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The many regions that one request asks about. */
public final class Atlas {
  private static final int COLUMNS = 20;
  private static final int ROWS = 10;
  private static final int CORNERS_A_SIDE = 50;
  private static final int SEGMENT_METRES = 240;
  private static final int HALF_WIDTH_METRES = 12;

  private record Segment(City city, int x, int y, boolean along) {}

  private Atlas() {}

  /**
   * 200 districts of 200 corners that share winding borders, and cover the largest city's middle.
   */
  public static List<Outline> districts(World world) {
    return IntStream.range(0, COLUMNS * ROWS)
        .mapToObj(at -> district(world.largestCity(), at % COLUMNS, at / COLUMNS))
        .toList();
  }

  private static Outline district(City city, int column, int row) {
    var lons = new int[4 * CORNERS_A_SIDE];
    var lats = new int[lons.length];
    double side = 5 * city.spreadMetres();
    int across = column * CORNERS_A_SIDE;
    int up = row * CORNERS_A_SIDE;
    for (int corner = 0; corner < lons.length; corner++) {
      double x = side * ((double) across / (COLUMNS * CORNERS_A_SIDE) - 0.5);
      double y = side * ((double) up / (ROWS * CORNERS_A_SIDE) - 0.5);
      lons[corner] = city.lonE7(x + bend(y), y + bend(x));
      lats[corner] = city.latE7(x + bend(y), y + bend(x));
      switch (corner / CORNERS_A_SIDE) {
        case 0 -> across++;
        case 1 -> up++;
        case 2 -> across--;
        default -> up--;
      }
    }
    return new Outline(lons, lats, 0);
  }

  private static double bend(double metres) {
    return 200 * Math.sin(metres / 500) + 25 * Math.sin(metres / 70);
  }

  /**
   * So many different stretches of street, each two blocks long, where cars of all cities drive.
   */
  public static List<Outline> roads(World world, int count) {
    var seen = new HashSet<Segment>();
    return LongStream.iterate(0, car -> car + 1)
        .mapToObj(car -> {
          Route route = Route.of(world, Hash.mix(car));
          return new Segment(route.city(), route.x(), route.y(), car % 2 == 0);
        })
        .filter(seen::add)
        .limit(count)
        .map(Atlas::road)
        .toList();
  }

  private static Outline road(Segment segment) {
    var lons = new int[4];
    var lats = new int[lons.length];
    for (int corner = 0; corner < lons.length; corner++) {
      double metres = SEGMENT_METRES * corner / (lons.length - 1.0);
      double x = segment.x() + (segment.along() ? metres : corner % 2);
      double y = segment.y() + (segment.along() ? corner % 2 : metres);
      lons[corner] = segment.city().lonE7(x, y);
      lats[corner] = segment.city().latE7(x, y);
    }
    return new Outline(lons, lats, HALF_WIDTH_METRES);
  }
}
