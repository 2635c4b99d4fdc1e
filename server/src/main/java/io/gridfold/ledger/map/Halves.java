package io.gridfold.ledger.map;

import io.gridfold.reading.Box;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The top of the k-d tree whose leaves are some tiles, found again from their boxes. The tiles that
 * hold any one time are always such leaves, since only a leaf is divided and only a subtree joined.
 *
 * @param lineE7 the least longitude or latitude of the high side
 */
public record Halves(boolean byLon, int lineE7, List<Shape> low, List<Shape> high) {
  /** Parts two shapes or more along the line that crosses no box and leaves the sides most even. */
  public static Halves of(List<Shape> shapes) {
    if (find(shapes) instanceof Halves halves) {
      return halves;
    }
    throw new IllegalStateException(
        "the tiles of layer " + shapes.getFirst().layer() + " are not the leaves of a k-d tree");
  }

  /** They are not while a planned tile overlaps the one that it will replace. */
  static boolean areLeaves(List<Shape> shapes) {
    return shapes.size() == 1
        || (find(shapes) instanceof Halves halves
            && areLeaves(halves.low)
            && areLeaves(halves.high));
  }

  private static @Nullable Halves find(List<Shape> shapes) {
    int count = shapes.size();
    Halves best = null;
    for (boolean byLon : new boolean[] {true, false}) {
      ToIntFunction<Box> from = byLon ? Box::lonFromE7 : Box::latFromE7;
      ToIntFunction<Box> until = byLon ? Box::lonUntilE7 : Box::latUntilE7;
      var sorted =
          shapes.stream()
              .sorted(Comparator.comparingInt(shape -> from.applyAsInt(shape.box())))
              .toList();
      int reach = Integer.MIN_VALUE;
      for (int low = 1; low < count; low++) {
        reach = Math.max(reach, until.applyAsInt(sorted.get(low - 1).box()));
        int line = from.applyAsInt(sorted.get(low).box());
        if (reach <= line
            && (best == null
                || Math.abs(count - 2 * low) < Math.abs(count - 2 * best.low.size()))) {
          best = new Halves(byLon, line, sorted.subList(0, low), sorted.subList(low, count));
        }
      }
    }
    return best;
  }

  /** The shapes in the tree's order, so that neighbours mostly follow each other. */
  public static List<Shape> inOrder(List<Shape> shapes) {
    if (shapes.size() < 2) {
      return shapes;
    }
    Halves halves = of(shapes);
    return Stream.concat(inOrder(halves.low).stream(), inOrder(halves.high).stream()).toList();
  }
}
