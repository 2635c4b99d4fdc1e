package io.gridfold.control.layer;

import io.gridfold.control.health.Traffic.Point;
import io.gridfold.control.placement.Placement.Heat;
import io.gridfold.env.Tuning;
import io.gridfold.reading.Box;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Divides the world, or one tile's place, into boxes of about equal weight, by a k-d tree over
 * sampled points.
 *
 * @param boxes in the tree's order, so that neighbours mostly follow each other
 * @param points those in each box
 */
record LayerDrawing(List<Box> boxes, List<List<Point>> points) {
  static LayerDrawing of(Box world, List<Point> points, int tiles) {
    if (tiles < 2 || points.size() < 2) {
      return new LayerDrawing(List.of(world), List.of(points));
    }
    boolean byLon = isWide(points);
    for (boolean lon : new boolean[] {byLon, !byLon}) {
      ToIntFunction<Point> axis = lon ? Point::lonE7 : Point::latE7;
      var sorted = points.stream().sorted(Comparator.comparingInt(axis)).toList();
      int low = lowCount(sorted, axis, Math.floor(tiles / 2.0) / tiles);
      if (low > 0) {
        int split =
            (int)
                Math.ceilDiv(
                    (long) axis.applyAsInt(sorted.get(low - 1)) + axis.applyAsInt(sorted.get(low)),
                    2);
        int lowTiles =
            Math.clamp(
                Math.round(tiles * weight(sorted.subList(0, low)) / weight(sorted)), 1, tiles - 1);
        var below =
            of(side(world, lon, Integer.MIN_VALUE, split), sorted.subList(0, low), lowTiles);
        var above =
            of(
                side(world, lon, split, Integer.MAX_VALUE),
                sorted.subList(low, sorted.size()),
                tiles - lowTiles);
        return new LayerDrawing(
            Stream.concat(below.boxes.stream(), above.boxes.stream()).toList(),
            Stream.concat(below.points.stream(), above.points.stream()).toList());
      }
    }
    return of(world, points, 1);
  }

  /** The weight of the heaviest box. Points that coincide cannot be parted. */
  double heaviest() {
    return points.stream().mapToDouble(LayerDrawing::weight).max().orElseThrow();
  }

  List<Heat> heats(Tuning tuning) {
    return points.stream()
        .map(own -> Heat.of(weight(own), own.stream().mapToDouble(Point::searching).sum(), tuning))
        .toList();
  }

  static double weight(List<Point> points) {
    return points.stream().mapToDouble(Point::weight).sum();
  }

  private static Box side(Box box, boolean lon, int from, int until) {
    return box.intersect(
        lon
            ? new Box(from, until, Integer.MIN_VALUE, Integer.MAX_VALUE, 0, Box.FOREVER)
            : new Box(Integer.MIN_VALUE, Integer.MAX_VALUE, from, until, 0, Box.FOREVER));
  }

  private static boolean isWide(List<Point> points) {
    var lons = points.stream().mapToLong(Point::lonE7).summaryStatistics();
    var lats = points.stream().mapToLong(Point::latE7).summaryStatistics();
    return (lons.getMax() - lons.getMin()) * StrictMath.cos(Math.toRadians(lats.getAverage() / 1e7))
        >= (double) (lats.getMax() - lats.getMin());
  }

  /**
   * How many points go below the line, or 0 if they all coincide. Among the lines that come close
   * to the wanted share it takes the widest gap, which tends to run between cities, not through
   * them.
   */
  private static int lowCount(List<Point> sorted, ToIntFunction<Point> axis, double share) {
    double total = weight(sorted);
    double below = 0;
    int best = 0;
    double bestMiss = Double.MAX_VALUE;
    long bestGap = 0;
    for (int low = 1; low < sorted.size(); low++) {
      below += sorted.get(low - 1).weight();
      long gap = (long) axis.applyAsInt(sorted.get(low)) - axis.applyAsInt(sorted.get(low - 1));
      double miss = Math.max(0.04, Math.abs(below / total - share));
      if (gap > 0 && (miss < bestMiss || (miss <= bestMiss && gap > bestGap))) {
        best = low;
        bestMiss = miss;
        bestGap = gap;
      }
    }
    return best;
  }
}
