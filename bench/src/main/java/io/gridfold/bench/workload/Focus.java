package io.gridfold.bench.workload;

import java.util.SplittableRandom;

/**
 * What a dispatcher asks in place of all the readings in a box. An outline fills the box, and
 * follows from it alone, so a saved box becomes a saved region.
 */
public enum Focus {
  /** A ragged ring of 200 corners. */
  POLYGONS,
  CIRCLES,
  /** A winding road from one corner to the opposite one, and 20 m to each side. */
  CORRIDORS,
  /** The same box, without the cars that stand. */
  MOVING,
  /** The same box, in one {@link Direction}. The readings must have tags. */
  DIRECTIONS;

  private static final int RING_CORNERS = 200;
  private static final int ROAD_CORNERS = 20;
  private static final int ROAD_METRES = 20;
  private static final int MOVING_E6 = 3_000_000;

  /** A heat map takes no region. */
  public Query of(Query query) {
    Box box = query.box();
    var random = new SplittableRandom(box.hashCode());
    return switch (this) {
      case MOVING -> query.from(MOVING_E6);
      case DIRECTIONS -> query.along(Direction.draw(query.size(), random));
      case POLYGONS -> query.heatMap() ? query : query.in(ring(box, random));
      case CIRCLES -> query.heatMap() ? query : query.in(circle(box));
      case CORRIDORS -> query.heatMap() ? query : query.in(road(box, random));
    };
  }

  private static Outline ring(Box box, SplittableRandom random) {
    var lons = new int[RING_CORNERS];
    var lats = new int[RING_CORNERS];
    double phase = random.nextDouble(2 * Math.PI);
    for (int corner = 0; corner < RING_CORNERS; corner++) {
      double angle = 2 * Math.PI * corner / RING_CORNERS;
      double reach = 0.42 + 0.06 * Math.sin(5 * angle + phase) + random.nextDouble(0.02);
      lons[corner] = lon(box, 0.5 + reach * Math.cos(angle));
      lats[corner] = lat(box, 0.5 + reach * Math.sin(angle));
    }
    return new Outline(lons, lats, 0);
  }

  private static Outline circle(Box box) {
    int metres = (int) Math.ceil((box.northE7() - box.southE7()) / Box.LAT_E7_PER_METRE / 2);
    return new Outline(new int[] {lon(box, 0.5)}, new int[] {lat(box, 0.5)}, metres);
  }

  private static Outline road(Box box, SplittableRandom random) {
    var lons = new int[ROAD_CORNERS];
    var lats = new int[ROAD_CORNERS];
    for (int corner = 0; corner < ROAD_CORNERS; corner++) {
      double along = corner / (ROAD_CORNERS - 1.0);
      double aside = random.nextDouble(-0.02, 0.02);
      lons[corner] = lon(box, along + aside);
      lats[corner] = lat(box, along - aside);
    }
    return new Outline(lons, lats, ROAD_METRES);
  }

  private static int lon(Box box, double share) {
    return box.westE7() + (int) (share * (box.eastE7() - box.westE7()));
  }

  private static int lat(Box box, double share) {
    return box.southE7() + (int) (share * (box.northE7() - box.southE7()));
  }
}
