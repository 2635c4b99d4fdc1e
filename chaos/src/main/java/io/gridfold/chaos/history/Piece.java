package io.gridfold.chaos.history;

import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.history.Part.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * One piece of a heat map. A record keeps its cells added up by row and by column, and one diagonal
 * of single cells, which the cut chooses. So every cell is checked twice at a twentieth of the
 * cost.
 */
public record Piece(int level, int x, int y) {
  public static final int SIDE = 64;

  /** A rectangle of a piece's cells. */
  public record Patch(int col, int row, int cols, int rows) {
    private Summary of(Summary[] cells) {
      return IntStream.range(0, cols * rows)
          .mapToObj(at -> cells[(row + at / cols) * SIDE + col + at % cols])
          .reduce(Summary.EMPTY, Summary::plus);
    }
  }

  public static Piece around(int level, int lonE7, int latE7) {
    return new Piece(
        level,
        (int) (((long) lonE7 - Box.WORLD.westE7()) / ((3L * SIDE) << level)),
        (int) (((long) latE7 - Box.WORLD.southE7()) / ((2L * SIDE) << level)));
  }

  /** What a record keeps of a piece at this cut. */
  public static List<Patch> patches(long cut) {
    int shift = new SplittableRandom(cut).nextInt(SIDE);
    List<Patch> patches = new ArrayList<>();
    for (int at = 0; at < SIDE; at++) {
      patches.add(new Patch(0, at, SIDE, 1));
      patches.add(new Patch(at, 0, 1, SIDE));
      patches.add(new Patch(at, (at + shift) % SIDE, 1, 1));
    }
    return patches;
  }

  /** One part for each patch, from the cells in order of {@code row * SIDE + col}. */
  public static List<Part> parts(Query query, long cut, Summary[] cells) {
    List<Part> parts = new ArrayList<>();
    for (Patch patch : patches(cut)) {
      parts.add(new Part(query.fromMs(), query.toMs(), parts.size(), patch.of(cells)));
    }
    return parts;
  }

  public Box box() {
    return box(new Patch(0, 0, SIDE, SIDE));
  }

  /** It may reach one unit past the world, where no reading is. */
  public Box box(Patch patch) {
    long westE7 = Box.WORLD.westE7() + ((3L * (SIDE * (long) x + patch.col)) << level);
    long southE7 = Box.WORLD.southE7() + ((2L * (SIDE * (long) y + patch.row)) << level);
    return new Box(
        (int) Math.min(westE7, Box.WORLD.eastE7() + 1),
        (int) Math.min(southE7, Box.WORLD.northE7() + 1),
        (int) Math.min(westE7 + ((3L * patch.cols) << level) - 1, Box.WORLD.eastE7() + 1),
        (int) Math.min(southE7 + ((2L * patch.rows) << level) - 1, Box.WORLD.northE7() + 1));
  }
}
