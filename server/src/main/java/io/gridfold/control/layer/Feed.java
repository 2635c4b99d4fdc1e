package io.gridfold.control.layer;

import io.gridfold.control.health.LastHeartbeats.Activity;
import io.gridfold.control.health.Traffic.Point;
import io.gridfold.control.placement.Placement;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The load on the written tiles of one dataset. The gateways' sample says where the rows go. It
 * counts a row each time that it is sent, so the tiles say how many there are. It lives for one
 * plan.
 *
 * @param points the sample, weighed by what is stored, with each tile's searches shared among them
 * @param weight the rows that are stored each second
 * @param count the tiles that this load should have
 */
record Feed(ClusterMap map, Map<Shape, List<Point>> points, double weight, int count) {
  static Feed of(
      ClusterMap map, int dataset, List<Point> sample, Placement placement, TileCounts counts) {
    Map<Shape, List<Point>> points = OldLayer.byTile(map.tiling(dataset), sample);
    var activities = new LinkedHashMap<Shape, Activity>();
    points.keySet().forEach(shape -> activities.put(shape, placement.activity(tile(map, shape))));
    double offered = points.values().stream().mapToDouble(LayerDrawing::weight).sum();
    double counted = activities.values().stream().mapToDouble(Activity::rowsPerSecond).sum();
    // A lone tile throttles a heavy feed, and must be left before it has reported a rate.
    double stored =
        Math.min(offered, points.size() == 1 ? Math.max(counted, counts.fewTilesRows()) : counted);
    points.replaceAll((shape, own) -> {
      double each = Objects.requireNonNull(activities.get(shape)).queryCores() / own.size();
      return own.stream().map(point -> point.weighed(stored / offered, each)).toList();
    });
    double searching = activities.values().stream().mapToDouble(Activity::queryCores).sum();
    return new Feed(map, points, stored, counts.wanted(stored, searching));
  }

  /** The rows a second that a tile should take. */
  double share() {
    return weight / count;
  }

  boolean isWellSampled() {
    return points.values().stream().mapToInt(List::size).sum() >= 8 * count;
  }

  List<Point> pointsIn(Shape shape) {
    return points.getOrDefault(shape, List.of());
  }

  double weight(Shape shape) {
    return LayerDrawing.weight(pointsIn(shape));
  }

  Tile tile(Shape shape) {
    return tile(map, shape);
  }

  private static Tile tile(ClusterMap map, Shape shape) {
    return Objects.requireNonNull(map.tile(shape.tile()));
  }
}
