package io.gridfold.region;

import java.util.ArrayList;
import java.util.Random;
import java.util.function.Supplier;

/** Draws regions whose corners and edges fall on and beside some positions. */
public record RandomRegions(Random random, Supplier<long[]> positions) {
  public Region next() {
    var strokes = new ArrayList<Stroke>();
    for (int pieces = random.nextInt(4) == 0 ? random.nextInt(2, 6) : 1; pieces > 0; pieces--) {
      switch (random.nextInt(4)) {
        case 0 -> strokes.add(line(1));
        case 1 -> strokes.add(line(random.nextInt(2, 8)));
        default -> {
          strokes.add(ring(Stroke.Kind.SHELL));
          while (random.nextInt(3) == 0) {
            strokes.add(ring(Stroke.Kind.HOLE));
          }
        }
      }
    }
    return Region.of(strokes);
  }

  /** Most are concave, and cross themselves. */
  private Stroke ring(Stroke.Kind kind) {
    return new Stroke(kind, 0, corners(random.nextInt(3, random.nextInt(8) == 0 ? 40 : 8)));
  }

  /** Its edge passes a position closely, or it is far narrower. */
  private Stroke line(int count) {
    long[] corners = corners(count);
    long[] edge = positions.get();
    double metres =
        Geometry.metres(
            (double) corners[0], (double) corners[1], (double) edge[0], (double) edge[1]);
    metres *= random.nextBoolean() ? 1 : Math.pow(0.1, random.nextDouble(3));
    metres += random.nextInt(-1, 2) * 0.0101;
    return new Stroke(Stroke.Kind.LINE, Math.max(count == 1 ? 0 : 0.01, metres), corners);
  }

  private long[] corners(int count) {
    long[] corners = new long[2 * count];
    for (int at = 0; at < corners.length; at += 2) {
      long[] position = positions.get();
      corners[at] = position[0];
      corners[at + 1] = position[1];
      // Edges along both axes, and corners that coincide.
      for (int axis = at; axis < at + 2 && at > 0; axis++) {
        corners[axis] = random.nextInt(5) == 0 ? corners[axis - 2] : corners[axis];
      }
    }
    return corners;
  }
}
