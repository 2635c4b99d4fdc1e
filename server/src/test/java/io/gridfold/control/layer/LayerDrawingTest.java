package io.gridfold.control.layer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.control.health.Traffic.Point;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tiling;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class LayerDrawingTest {
  @Property(tries = 200)
  void everyReadingLiesInOneTileAndIsRoutedThere(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 60) int tiles) {
    var random = new Random(seed);
    List<Point> points = points(random, 300, 1 << random.nextInt(30));
    var shapes = new ArrayList<Shape>();
    for (Box span : List.of(Box.ALL.during(0, 50), Box.ALL.during(50, Box.FOREVER))) {
      int layer = shapes.size();
      LayerDrawing.of(span, points, tiles)
          .boxes()
          .forEach(box -> shapes.add(new Shape(shapes.size(), 1, layer, box)));
    }
    var builder = new RowsBuilder(0);
    points.forEach(point -> builder.add("s", random.nextInt(100), point.latE7(), point.lonE7(), 0));
    for (Shape shape : shapes) {
      Box box = shape.box();
      builder
          .add("s", box.fromMillis(), box.latFromE7(), box.lonFromE7(), 0)
          .add("s", 49, box.latUntilE7() - 1, box.lonUntilE7() - 1, 0);
    }
    Rows rows = builder.build();
    assertEquals(rows.size(), routedAsByBruteForce(shapes, rows));
    // A pull routes by only some of the tiles.
    routedAsByBruteForce(shapes.stream().filter(_ -> random.nextBoolean()).toList(), rows);
  }

  @Test
  void spreadPointsAreSharedEvenly() {
    var drawing = LayerDrawing.of(Box.ALL, points(new Random(1), 4_000, 1 << 24), 10);
    assertEquals(10, drawing.boxes().size());
    assertTrue(drawing.heaviest() < 1.4 * 400, "heaviest: " + drawing.heaviest());
  }

  @Test
  void onePointCannotBeDivided() {
    var drawing = LayerDrawing.of(Box.ALL, Collections.nCopies(100, new Point(5, 5, 0, 1)), 10);
    assertEquals(List.of(Box.ALL), drawing.boxes());
    assertEquals(100, drawing.heaviest());
  }

  private static int routedAsByBruteForce(List<Shape> shapes, Rows rows) {
    var routed = new ArrayList<List<Integer>>();
    for (Tiling.Portion portion : new Tiling(shapes).divide(rows)) {
      int shape = shapes.indexOf(portion.shape());
      for (int row : portion.rows()) {
        routed.add(List.of(row, shape));
      }
    }
    routed.sort(Comparator.comparing(List::getFirst));
    var expected = new ArrayList<List<Integer>>();
    for (int row = 0; row < rows.size(); row++) {
      for (int shape = 0; shape < shapes.size(); shape++) {
        if (shapes
            .get(shape)
            .box()
            .contains(rows.lonE7()[row], rows.latE7()[row], rows.timeMillis()[row])) {
          expected.add(List.of(row, shape));
        }
      }
    }
    assertEquals(expected, routed);
    assertEquals(routed.size(), routed.stream().map(List::getFirst).distinct().count());
    return routed.size();
  }

  private static List<Point> points(Random random, int count, int spreadE7) {
    return IntStream.range(0, count)
        .mapToObj(_ ->
            new Point(
                random.nextInt(-spreadE7, spreadE7), random.nextInt(-spreadE7, spreadE7), 0, 1))
        .toList();
  }
}
