package io.gridfold.control.layer;

import io.gridfold.control.health.Traffic.Point;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tiling;
import io.gridfold.reading.Box;
import io.gridfold.reading.RowsBuilder;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The tiles that one new layer could take over from: those that end at the same time and together
 * cover the world, or a single tile that was closed while its neighbours went on.
 *
 * @param span their place and time. No tile that overlaps it ends later, so a layer that takes over
 *     the rest of it from some time on leaves no hole
 * @param points the sampled points in those of them that have any
 */
record OldLayer(Box span, List<Shape> shapes, Map<Shape, List<Point>> points) {
  /** The old layer that takes the most of these points, or null if no tile takes any. */
  static @Nullable OldLayer busiest(Tiling tiling, List<Point> points) {
    Map<Shape, List<Point>> byTile = byTile(tiling, points);
    if (byTile.isEmpty()) {
      return null;
    }
    var byEnd = new TreeMap<Long, Double>();
    byTile.forEach((shape, its) ->
        byEnd.merge(shape.box().untilMillis(), LayerDrawing.weight(its), Double::sum));
    long until = Collections.max(byEnd.entrySet(), Map.Entry.comparingByValue()).getKey();
    byTile.keySet().removeIf(shape -> shape.box().untilMillis() != until);
    var shapes =
        tiling
            .during(until - 1, until)
            .filter(shape -> shape.box().untilMillis() == until)
            .toList();
    long from = shapes.stream().mapToLong(shape -> shape.box().fromMillis()).min().orElseThrow();
    var old = new OldLayer(Box.ALL.during(from, until), shapes, byTile);
    if (tiling.overlapping(old.span).stream()
        .allMatch(shape -> shape.box().untilMillis() <= until)) {
      return old;
    }
    return old.only(old.heaviestShape());
  }

  OldLayer only(Shape one) {
    return new OldLayer(one.box(), List.of(one), Map.of(one, pointsIn(one)));
  }

  static Map<Shape, List<Point>> byTile(Tiling tiling, List<Point> points) {
    var rows = new RowsBuilder(points.size(), 0);
    points.forEach(point -> rows.add("", point.timeMillis(), point.latE7(), point.lonE7(), 0));
    var byTile = new LinkedHashMap<Shape, List<Point>>();
    for (Tiling.Portion portion : tiling.divide(rows.build())) {
      byTile.put(
          portion.shape(), Arrays.stream(portion.rows()).sorted().mapToObj(points::get).toList());
    }
    return byTile;
  }

  List<Point> pointsIn(Shape shape) {
    return points.getOrDefault(shape, List.of());
  }

  double weight(Shape shape) {
    return LayerDrawing.weight(pointsIn(shape));
  }

  double weight() {
    return points.values().stream().mapToDouble(LayerDrawing::weight).sum();
  }

  double heaviest() {
    return weight(heaviestShape());
  }

  private Shape heaviestShape() {
    return Collections.max(points.keySet(), Comparator.comparingDouble(this::weight));
  }
}
