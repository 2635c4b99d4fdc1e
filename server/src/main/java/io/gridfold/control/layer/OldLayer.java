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
 */
record OldLayer(Box span, List<Shape> shapes) {
  /** The old layer that takes the most of these points, or null if no tile takes any. */
  static @Nullable OldLayer busiest(Tiling tiling, Map<Shape, List<Point>> byTile) {
    if (byTile.isEmpty()) {
      return null;
    }
    var byEnd = new TreeMap<Long, Double>();
    byTile.forEach((shape, its) ->
        byEnd.merge(shape.box().untilMillis(), LayerDrawing.weight(its), Double::sum));
    long until = Collections.max(byEnd.entrySet(), Map.Entry.comparingByValue()).getKey();
    var shapes =
        tiling
            .during(until - 1, until)
            .filter(shape -> shape.box().untilMillis() == until)
            .toList();
    long from = shapes.stream().mapToLong(shape -> shape.box().fromMillis()).min().orElseThrow();
    var old = new OldLayer(Box.ALL.during(from, until), shapes);
    if (tiling.overlapping(old.span).stream()
        .allMatch(shape -> shape.box().untilMillis() <= until)) {
      return old;
    }
    Shape heaviest =
        Collections.max(
            shapes,
            Comparator.comparingDouble(
                shape -> LayerDrawing.weight(byTile.getOrDefault(shape, List.of()))));
    return new OldLayer(heaviest.box(), List.of(heaviest));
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
}
